"""Checks a history against docs/reference/guarantees.md."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from audit.history import (
    ALREADY_EXISTS, DATA_LOSS, EXPIRED, OK, OUTCOME_UNKNOWN, REFUSALS, Operation, Read, Write,
)
from audit.linearizability import Step, find_illegal_step


class Violation(NamedTuple):
    rule: str
    description: str


class Interval(NamedTuple):
    start: float
    end: float

    def contains(self, operation: Operation) -> bool:
        return self.start < operation.start and operation.end < self.end


def check_history(operations: Sequence[Operation],
                  outages: Sequence[Interval] = ()) -> list[Violation]:
    """`outages` are the intervals in which no two nodes could communicate."""
    violations = [Violation(rule, str(operation)[:400]) for operation in operations
                  for rule in _check_operation(operation, outages)]
    key_histories = _KeyHistories([write for write in operations if isinstance(write, Write)])
    reads = [read for read in operations if isinstance(read, Read) and read.status == OK]
    for read in sorted(reads, key=lambda read: read.end):
        violations += key_histories.add_read(read)
    return [*violations, *key_histories.check_linearizability(), *key_histories.check_batch_order(),
            *key_histories.check_held_writes()]


def select_failover_operations(operations: Sequence[Operation],
                               single_failures: Sequence[Interval]) -> list[Operation]:
    """Returns those that must fail over. An HTTP request cannot: it is tied to one node."""
    return [operation for operation in operations
            if operation.client.startswith(("python-5s", "asyncio-5s", "cli-5s"))
            and any(start < operation.start < end for start, end in single_failures)]


def check_failover(operations: Sequence[Operation],
                   single_failures: Sequence[Interval]) -> list[Violation]:
    return [Violation("failed_with_one_node_down", str(operation)[:400])
            for operation in select_failover_operations(operations, single_failures)
            if operation.status not in (OK, ALREADY_EXISTS)]


def _check_operation(operation: Operation, outages: Sequence[Interval]) -> Iterator[str]:
    answers = {OK, ALREADY_EXISTS} if operation.kind == "insert" else {OK}
    failures = REFUSALS | {OUTCOME_UNKNOWN, EXPIRED} if isinstance(operation, Write) else REFUSALS
    if operation.status not in answers | failures:
        yield "undocumented_status"
    if operation.status in answers and any(outage.contains(operation) for outage in outages):
        yield "answer_without_quorum"
    if isinstance(operation, Write):
        return
    keys = operation.keys[::-1] if operation.reverse else operation.keys
    if any(first >= second for first, second in pairwise(keys)):
        yield "duplicate_or_unordered_key"
    if keys and not operation.low <= min(keys) <= max(keys) < operation.high:
        yield "key_out_of_range"
    if operation.limit is not None and len(keys) > operation.limit:
        yield "limit_exceeded"


def _list_final_values(batch: Sequence[Write]) -> set[int | None]:
    """Returns the values that a new key can have after `batch` has been applied in order."""
    values: set[int | None] = {None}
    for write in batch:
        if write.status == OK:
            is_legal = None in values if write.kind == "insert" else bool(values)
            values = {write.value_hash} if is_legal else set()
        elif write.status == ALREADY_EXISTS:
            values.discard(None)
        elif write.status == OUTCOME_UNKNOWN and values:
            values.add(write.value_hash)
    return values


class _KeyHistories:
    """Treats a scan as one read of each key in its range, whether returned or absent."""

    def __init__(self, writes: Sequence[Write]) -> None:
        # A key with only refused writes needs no search: `add_read` reports any value of it.
        self._keys = sorted({write.low for write in writes if write.status not in REFUSALS
                             and write.kind not in ("erase_range", DATA_LOSS)})
        self._writes: dict[str, list[Write]] = defaultdict(list)
        self._reads: dict[str, list[Step]] = defaultdict(list)
        self._statuses = {(write.low, write.value_hash): write.status for write in writes}
        # Records of keys with one write. After their first read, another adds no constraint.
        self._observed_records: set[tuple[str, int]] = set()
        for write in writes:
            for key in self._select_keys(write.low, write.high):
                self._writes[key].append(write)
        self._is_written = bytearray(len(self._keys))  # By the end of the latest read.
        self._future_first_writes = sorted(
            ((min(write.start for write in self._writes[key]), index)
             for index, key in enumerate(self._keys)), reverse=True)

    def add_read(self, read: Read) -> Iterator[Violation]:
        """Requires the reads in the order of their ends."""
        for record in set(zip(read.keys, read.value_hashes)) - self._observed_records:
            if (status := self._statuses.get(record)) not in (OK, OUTCOME_UNKNOWN):
                yield Violation("refused_write_stored" if status else "record_never_written",
                                f"{record} in {read[:7]}")
            key, value_hash = record
            self._reads[key].append(Step(read.start, read.end, "read", value_hash, read.client))
            if len(self._writes[key]) == 1:
                self._observed_records.add(record)
        low, high = read.low, read.high
        if read.keys and len(read.keys) == read.limit:
            low, high = (read.keys[-1], high) if read.reverse else (low, read.keys[-1] + "\0")
        absence = Step(read.start, read.end, "read", None, read.client)
        for key in self._select_written_keys(low, high, read.end).difference(read.keys):
            self._reads[key].append(absence)

    def check_linearizability(self) -> Iterator[Violation]:
        for key in self._keys:
            if step := find_illegal_step(self._writes[key], self._reads[key]):
                earlier = sorted((write for write in self._writes[key] if write.start <= step.end),
                                 key=lambda write: write.start)
                yield Violation("not_linearizable", f"key {key!r}: {step} after {earlier[-4:]}")

    def check_batch_order(self) -> Iterator[Violation]:
        """Checks the keys that only one batch wrote. A history lists a batch's writes in order."""
        for key, writes in self._writes.items():
            if len(writes) > 1 and len({(write.client, write.start) for write in writes}) == 1:
                values = _list_final_values(writes)
                reads = [read for read in self._reads[key]
                         if read.start > writes[0].end and read.value_hash not in values]
                if reads or not values:
                    yield Violation("batch_out_of_order", f"{reads[:1]} after {writes}")

    def check_held_writes(self) -> Iterator[Violation]:
        """A data loss must not undo a write that a surviving replica had."""
        for key, writes in self._writes.items():
            losses = [write for write in writes if write.kind == DATA_LOSS]
            if not losses:
                continue
            held_until = min(loss.held_until for loss in losses)
            last_start = max((write.start for write in writes
                              if write.status == OK and write.end < held_until), default=None)
            if last_start is None:
                continue
            values = {write.value_hash for write in writes if write.kind != DATA_LOSS
                      and (write.end >= last_start or write.status == OUTCOME_UNKNOWN)}
            for read in self._reads[key]:
                if read.start > held_until and read.value_hash not in values:
                    yield Violation("avoidable_loss", f"key {key!r}: {read}")
                    break

    def _select_keys(self, low: str, high: str) -> list[str]:
        return self._keys[bisect_left(self._keys, low):bisect_left(self._keys, high)]

    def _select_written_keys(self, low: str, high: str, time: float) -> set[str]:
        """Omits the keys whose first write starts after `time`: they can only be absent."""
        while self._future_first_writes and self._future_first_writes[-1][0] <= time:
            self._is_written[self._future_first_writes.pop()[1]] = True
        keys = set()
        index, end_index = bisect_left(self._keys, low) - 1, bisect_left(self._keys, high)
        while (index := self._is_written.find(True, index + 1, end_index)) >= 0:
            keys.add(self._keys[index])
        return keys
