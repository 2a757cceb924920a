"""Finds puts that ended with an unknown outcome and then overwrote a later write."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from audit.checker import Violation
from audit.history import DATA_LOSS, OK, OUTCOME_UNKNOWN, Operation, Read, Write


def check_late_puts(operations: Sequence[Operation]) -> Iterator[Violation]:
    """Skips HTTP, whose client sends no deadline. Each put's value must be unique."""
    writes = [write for write in operations if isinstance(write, Write)]
    unknown_puts = {(put.low, put.value_hash): put for put in writes
                    if (put.kind, put.status) == ("put", OUTCOME_UNKNOWN)
                    and not put.client.startswith("http")}
    last_read_starts: dict[Write, float] = defaultdict(float)
    for read in operations:
        if isinstance(read, Read):
            for record in unknown_puts.keys() & zip(read.keys, read.value_hashes):
                put = unknown_puts[record]
                last_read_starts[put] = max(last_read_starts[put], read.start)
    for put, read_start in last_read_starts.items():
        later_writes = [write for write in writes if write.low <= put.low < write.high
                        and write.end > put.start and write.start < read_start]
        # An accepted data loss may undo the later write.
        if any(write.kind == DATA_LOSS for write in later_writes):
            continue
        for write in later_writes:
            if write.status == OK and put.end < write.start and write.end < read_start:
                yield Violation("late_write", f"{put} was read at {read_start}, after {write}")
                break
