"""Checks that each call of the client library returns within its timeout plus 100 ms."""

import time
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from threading import Event

from audit.checker import Interval, Violation
from audit.history import Operation, parse_client_name

_MAX_OVERRUN_SECONDS = 0.1
_SLEEP_SECONDS = 0.003
# Streams and range erasures have a timeout for each step.
_KINDS_WITH_DEADLINE = {"insert", "put", "erase", "get", "scan"}


def detect_stalls(stop_event: Event) -> Iterator[Interval]:
    """Yields the intervals in which a runnable thread of this process lacked a CPU or the GIL."""
    start = time.monotonic()
    while not stop_event.wait(_SLEEP_SECONDS):
        if (end := time.monotonic()) - start > 2 * _SLEEP_SECONDS:
            yield Interval(start, end)
        start = end


def list_overruns(operations: Iterable[Operation]) -> list[tuple[float, Operation]]:
    """Returns each call that outlasted its timeout, with the excess in seconds."""
    calls = {(operation.client, operation.start): operation for operation in operations
             if operation.kind in _KINDS_WITH_DEADLINE
             and operation.client.startswith(("python-", "asyncio-"))}
    overruns = [(call.end - call.start - parse_client_name(call.client).timeout_seconds, call)
                for call in calls.values()]
    return [(seconds, call) for seconds, call in overruns if seconds > 0]


def check_deadlines(operations: Iterable[Operation],
                    stalls: Mapping[str, Sequence[Interval]]) -> Iterator[Violation]:
    """`stalls` are ascending, by recorder. They can delay a call's entry, and its return."""
    for seconds, call in list_overruns(operations):
        recorder_stalls = stalls[parse_client_name(call.client).recorder]
        latest_entry = call.start + seconds
        stall_seconds = (
            _sum_overlaps(recorder_stalls, call.start, latest_entry)
            + _sum_overlaps(recorder_stalls, max(latest_entry, call.end - seconds), call.end))
        if seconds - stall_seconds > _MAX_OVERRUN_SECONDS:
            yield Violation("timeout_exceeded",
                            f"by {seconds:.3f} s, with {stall_seconds:.3f} s of stalls: {call[:7]}")


def _sum_overlaps(stalls: Sequence[Interval], start: float, end: float) -> float:
    first_index = bisect_right(stalls, start, key=lambda stall: stall.end)
    end_index = bisect_right(stalls, end, key=lambda stall: stall.start)
    return sum(min(stall.end, end) - max(stall.start, start)
               for stall in stalls[first_index:end_index])
