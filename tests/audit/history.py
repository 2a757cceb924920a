"""What the clients sent and received. Times are CLOCK_MONOTONIC seconds of one machine."""

import json
import time
import zlib
from collections.abc import Iterator
from datetime import datetime, timezone
from pathlib import Path
from typing import NamedTuple

OK = "ok"
ALREADY_EXISTS = "already_exists"
OUTCOME_UNKNOWN = "outcome_unknown"
UNAVAILABLE = "unavailable"
EXPIRED = "expired"  # A write was refused because of the retention cutoff.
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
# These three hold many records, so they are outside the range that any client may scan whole.
SPREAD_ROUTES = ("H0", "H1", "H2")
IMPORT_PREFIX = "I"
LOADER_ROUTE = "J"
AGED_ROUTE = "T"
DAY_SECONDS = 86_400
LAST_KEY_SECONDS = 4_102_444_800  # The year 2100, which stays after every insertion point.


class ClientName(NamedTuple):
    interface: str
    timeout_seconds: float
    recorder: str
    thread_index: int

    def __str__(self) -> str:
        return f"{self.interface}-{self.timeout_seconds:g}s-{self.recorder}-{self.thread_index}"


class KeyRange(NamedTuple):
    low: str
    high: str

    @classmethod
    def for_key(cls, key: str) -> "KeyRange":
        return cls(key, key + "\0")

    @classmethod
    def for_route(cls, route: str) -> "KeyRange":
        return cls(f"{route}/", f"{route}0")


class Write(NamedTuple):
    client: str
    kind: str  # insert, put, erase, erase_range, expire or DATA_LOSS.
    start: float
    end: float
    status: str
    low: str
    high: str
    value_hash: int | None  # None for an erasure.
    held_until: float = 0  # Of DATA_LOSS: a survivor had the writes acknowledged before this time.


class Read(NamedTuple):
    client: str
    kind: str  # get, scan, stream, window, backup or STREAM_PREFIX.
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


def parse_client_name(name: str) -> ClientName:
    interface, timeout, recorder, thread_index = name.split("-")
    return ClientName(interface, float(timeout.removesuffix("s")), recorder, int(thread_index))


def format_time(unix_seconds: float) -> str:
    return f"{datetime.fromtimestamp(unix_seconds, timezone.utc):%Y-%m-%dT%H:%M:%S.%fZ}"


def format_route_key(route: str, unix_seconds: float, record_id: str = "") -> str:
    return f"{route}/{format_time(unix_seconds)}/{record_id}"


def format_tail_key(age_seconds: float = 0, index: int = 0) -> str:
    """Returns a key among the background load's records. All clients use it for the same second."""
    return format_route_key(f"{HOT_ROUTE_PREFIX}1", int(time.time() - age_seconds) + 0.999999,
                            f"audit{index}")


def format_wide_key(index: int) -> str:
    return f"W{index:04}"


def hash_value(value: str) -> int:
    return zlib.crc32(value.encode())


def load_history(path: Path) -> Iterator[Operation]:
    """Reads a file with one JSON array of fields per line."""
    with path.open() as lines:
        for fields in map(json.loads, lines):
            yield Write(*fields) if len(fields) == len(Write._fields) else Read(*fields)
