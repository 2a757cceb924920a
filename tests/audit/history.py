"""What the clients sent and received. Times are CLOCK_MONOTONIC seconds of one machine."""

import json
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

OK = "ok"
ALREADY_EXISTS = "already_exists"
OUTCOME_UNKNOWN = "outcome_unknown"
UNAVAILABLE = "unavailable"
REFUSALS = {UNAVAILABLE, "overloaded", "disk_full"}
END_KEY = "~"  # Above every key of the workload.


class KeyRange(NamedTuple):
    low: str
    high: str

    @classmethod
    def for_key(cls, key: str) -> "KeyRange":
        return cls(key, key + "\0")


class Write(NamedTuple):
    client: str
    kind: str  # insert, put, erase or erase_range.
    start: float
    end: float
    status: str
    low: str
    high: str
    value_hash: int | None  # None for an erasure.


class Read(NamedTuple):
    client: str
    kind: str  # get, scan or backup.
    start: float
    end: float
    status: str
    low: str
    high: str
    keys: list[str]
    value_hashes: list[int]
    limit: int | None = None
    reverse: bool = False


Operation = Write | Read


def hash_value(value: str) -> int:
    return zlib.crc32(value.encode())


def load_history(path: Path) -> Iterator[Operation]:
    """Reads a file with one JSON array of fields per line."""
    with path.open() as lines:
        for fields in map(json.loads, lines):
            yield Write(*fields) if len(fields) == len(Write._fields) else Read(*fields)
