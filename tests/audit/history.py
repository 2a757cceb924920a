"""What the clients sent and received. Times are CLOCK_MONOTONIC seconds of one machine."""

import json
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

OK = "ok"
ALREADY_EXISTS = "already_exists"
OUTCOME_UNKNOWN = "outcome_unknown"
UNAVAILABLE = "unavailable"
REFUSALS = {UNAVAILABLE, "overloaded", "disk_full"}
DATA_LOSS = "data_loss"  # A kind of write: once, each key of its range may take any earlier value.
STREAM_PREFIX = "stream_prefix"  # A kind of read: the records of a stream before it failed.

# The shared keys directly follow the tail of the background load's only route, so that `scatter`
# keeps them in its bucket. Scans stay within [FIRST_KEY, END_KEY), which has none of its records.
HOT_ROUTE_PREFIX = "K"
SHARED_KEY_PREFIX = f"{HOT_ROUTE_PREFIX}1/k"
FIRST_KEY = f"{SHARED_KEY_PREFIX}0000"
END_KEY = "~"
WIDE_KEY_COUNT = 3000  # With their large values, these exceed a Python stream's 16 MiB page.


class KeyRange(NamedTuple):
    low: str
    high: str

    @classmethod
    def for_key(cls, key: str) -> "KeyRange":
        return cls(key, key + "\0")


class Write(NamedTuple):
    client: str
    kind: str  # insert, put, erase, erase_range or DATA_LOSS.
    start: float
    end: float
    status: str
    low: str
    high: str
    value_hash: int | None  # None for an erasure.


class Read(NamedTuple):
    client: str
    kind: str  # get, scan, backup or STREAM_PREFIX.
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


def format_tail_key(age_seconds: float = 0, index: int = 0) -> str:
    """Returns a key among the background load's records. All clients use it for the same second."""
    timestamp = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() - age_seconds))
    return f"{HOT_ROUTE_PREFIX}1/{timestamp}.999999Z/audit{index}"


def format_wide_key(index: int) -> str:
    return f"W{index:04}"


def hash_value(value: str) -> int:
    return zlib.crc32(value.encode())


def load_history(path: Path) -> Iterator[Operation]:
    """Reads a file with one JSON array of fields per line."""
    with path.open() as lines:
        for fields in map(json.loads, lines):
            yield Write(*fields) if len(fields) == len(Write._fields) else Read(*fields)
