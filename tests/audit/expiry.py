"""The model of retention: which records a setting erases, and which writes it refuses."""

import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from audit.checker import Interval, Violation
from audit.history import ALREADY_EXISTS, EXPIRED, OK, KeyRange, Operation, Write

_TIMESTAMPED_KEY_PATTERN = re.compile(r"[^/]+/(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z)/")


class RetentionSetting(NamedTuple):
    """No key's time is so close to `cutoff` that the cutoff's advance matters."""

    cutoff: str
    activation: Interval  # Each group applied the setting during this interval.
    replacement: Interval  # And the next setting during this one.

    def expires(self, key: str) -> bool:
        match = _TIMESTAMPED_KEY_PATTERN.match(key)
        return match is not None and match[1] < self.cutoff


def list_expirations(operations: Sequence[Operation],
                     settings: Sequence[RetentionSetting]) -> list[Write]:
    """Returns an erasure for each setting and each written key that it expires."""
    keys = {operation.low for operation in operations if operation.kind in ("insert", "put")}
    return [Write("retention", "expire", *setting.activation, OK, *KeyRange.for_key(key), None)
            for setting in settings for key in keys if setting.expires(key)]


def check_expired_writes(operations: Sequence[Operation],
                         settings: Sequence[RetentionSetting]) -> Iterator[Violation]:
    for operation in operations:
        if operation.status == EXPIRED:
            if not any(setting.expires(operation.low) and operation.end > setting.activation.start
                       and operation.start < setting.replacement.end for setting in settings):
                yield Violation("retained_key_refused", str(operation)[:400])
        elif operation.kind in ("insert", "put") and operation.status in (OK, ALREADY_EXISTS):
            if any(setting.activation.end < operation.start
                   and operation.end < setting.replacement.start
                   and setting.expires(operation.low) for setting in settings):
                yield Violation("expired_key_accepted", str(operation))
