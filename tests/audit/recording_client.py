"""A client that sends random requests, and records each with its result."""

import itertools
import json
import logging
import random
import time
from collections.abc import Callable, Collection, Iterable
from typing import TextIO, TypeVar

from audit.history import (
    ALREADY_EXISTS, END_KEY, FIRST_KEY, HOT_ROUTE_PREFIX, OK, SHARED_KEY_PREFIX, SPREAD_ROUTES,
    STREAM_PREFIX, WIDE_KEY_COUNT, KeyRange, Operation, Read, Write, format_tail_key,
    format_wide_key, hash_value,
)
from audit.interfaces import Interface, Mutation, PythonInterface, Records, RequestError

_ROUTE_COUNT = 6
_SHARED_KEY_COUNT = 400
_BULK_BATCH_SIZE = 500
_MAX_PADDING_BYTES = 300
_MAX_WIDE_PADDING_BYTES = 16_000
_WIDE_WINDOW_SIZE = 100
_BURST_SECONDS = 3

Result = TypeVar("Result")


def _format_shared_key(index: int) -> str:
    return f"{SHARED_KEY_PREFIX}{index:04}"


def _format_bulk_key(index: int) -> str:
    return f"L{index:08}"


def _split_records(records: Records) -> tuple[list[str], list[int]]:
    return [key for key, _ in records], [hash_value(value) for _, value in records]


class RecordingClient:
    """Appends to the routes' tails, and changes a set of keys that all clients share."""

    def __init__(self, name: str, interface: Interface, generator: random.Random,
                 output: TextIO) -> None:
        self._name = name
        self._interface = interface
        self._generator = generator
        self._output = output
        self._sequence = itertools.count()
        self._last_status = OK
        self._mirror: dict[str, str] = {}
        self._cursor: str | None = None
        self._window_start: float | None = None

    def send_random_request(self) -> None:
        weights = {self._append_records: 30, self._write_shared_keys: 30, self._get_shared_key: 15,
                   self._scan_shared_keys: 10, self._scan_route: 15, self._erase_shared_range: 1,
                   self._write_repeated_keys: 3, self._scan_all_keys: 0.01}
        self._generator.choices(list(weights), list(weights.values()))[0]()

    def read_contended_keys(self) -> None:
        """A client that only does this never learns of a new leader from a write."""
        self._scan_range(KeyRange(FIRST_KEY, _format_shared_key(4)))

    def follow_shared_keys(self) -> None:
        """Applies a page of changes. After a window, the mirror is checked like a scan's result."""
        interface = self._interface
        assert isinstance(interface, PythonInterface)
        key_range = KeyRange(FIRST_KEY, _format_shared_key(_SHARED_KEY_COUNT))
        time.sleep(2 * self._generator.random() ** 8)  # A long pause overflows the erased lists.
        start, end, status, page = self._time_request(
            lambda: interface.read_changes(key_range, self._cursor))
        if page is None:
            return self._record(Read(self._name, "window", start, end, status, *key_range, [], []))
        for low, high in [*page.erased, *page.lost]:
            self._mirror = {key: value for key, value in self._mirror.items()
                            if not low <= key.encode() < (high or b"")}
        self._mirror.update((key.decode(), value.decode()) for key, value in page.records)
        self._cursor, self._window_start = page.cursor, self._window_start or start
        if page.is_complete:
            self._record(Read(self._name, "window", self._window_start, end, OK, *key_range,
                              *_split_records(sorted(self._mirror.items()))))
            self._window_start = None

    def write_contended_key(self) -> None:
        self._write_batch([Mutation("put", FIRST_KEY, self._draw_value())])

    def send_tail_request(self) -> None:
        generator = self._generator
        choice = generator.random()
        recent_key = format_tail_key(20 * generator.random() ** 4, generator.randrange(4))
        if choice < 0.6:
            self._write_keys({format_tail_key(0, generator.randrange(4))})
        elif choice < 0.9:
            self._get_key(recent_key)
        else:
            self._scan_range(KeyRange(recent_key[:-1], recent_key[:-1] + END_KEY))

    def load_wide_records(self) -> None:
        for start in range(0, WIDE_KEY_COUNT, _WIDE_WINDOW_SIZE):
            self._write_batch([
                Mutation("put", format_wide_key(index), self._draw_value(_MAX_WIDE_PADDING_BYTES))
                for index in range(start, start + _WIDE_WINDOW_SIZE)])

    def send_burst_request(self) -> None:
        """Changes a window of keys so fast that its store buffers them, then only reads them."""
        generator = self._generator
        cycle, phase_seconds = divmod(time.monotonic(), 2 * _BURST_SECONDS)
        low = random.Random(cycle).randrange(WIDE_KEY_COUNT - _WIDE_WINDOW_SIZE)
        keys = [format_wide_key(low + index) for index in range(_WIDE_WINDOW_SIZE)]
        index, choice = generator.randrange(_WIDE_WINDOW_SIZE - 10), generator.random()
        if choice < 0.05:
            self._scan_range(KeyRange(keys[index], keys[index + 10]))
        elif choice < 0.3 or phase_seconds > _BURST_SECONDS:
            self._get_key(keys[index])
        elif choice < 0.32:
            self._erase_range(KeyRange(keys[index], keys[index + 10]))
        else:
            self._write_keys(set(generator.sample(keys, 10)), _MAX_WIDE_PADDING_BYTES)

    def scan_wide_keys(self) -> None:
        """Repeats a failed scan sooner, so that more scans meet an unreachable range."""
        time.sleep(self._generator.uniform(0, 2 if self._last_status == OK else 0.1))
        key_range = KeyRange(format_wide_key(0), format_wide_key(WIDE_KEY_COUNT))
        self._record_scan(key_range, None, reverse=self._generator.random() < 0.3)

    def load_bulk_records(self, record_count: int) -> None:
        for start in range(0, record_count, _BULK_BATCH_SIZE):
            self._write_batch([Mutation("insert", _format_bulk_key(index), self._draw_value())
                               for index in range(record_count)[start:start + _BULK_BATCH_SIZE]])

    def send_bulk_request(self, record_count: int) -> None:
        """Overwrites and erases flushed records, so that large scans must merge several runs."""
        generator = self._generator
        low, choice = generator.randrange(record_count), generator.random()
        if choice < 0.04:
            size = int(record_count * generator.random() ** 3)
            low = generator.randrange(record_count - size)
            self._scan_range(KeyRange(_format_bulk_key(low), _format_bulk_key(low + size + 1)), 100)
        elif choice < 0.05:
            self._erase_range(KeyRange(_format_bulk_key(low), _format_bulk_key(low + 50)))
        else:
            self._write_keys({_format_bulk_key(generator.randrange(record_count))
                              for _ in range(self._draw_batch_size())})

    def read_back(self) -> None:
        self._scan_all_keys()
        self._record_scan(KeyRange(SPREAD_ROUTES[0], HOT_ROUTE_PREFIX), None, reverse=False)

    def get_keys(self, keys: Iterable[str]) -> None:
        for key in keys:
            self._get_key(key)

    def _scan_all_keys(self) -> None:
        self._record_scan(KeyRange(FIRST_KEY, END_KEY), None, reverse=False)

    def _append_records(self) -> None:
        keys = [f"{self._draw_route()}/{time.monotonic():016.6f}/{self._name}/{index}"
                for index in range(self._draw_batch_size())]
        self._write_batch([Mutation("insert", key, self._draw_value()) for key in keys])

    def _write_shared_keys(self) -> None:
        self._write_keys({self._draw_shared_key() for _ in range(min(4, self._draw_batch_size()))})

    def _write_repeated_keys(self) -> None:
        """Changes two new keys several times in one batch, and reads the result."""
        prefix = f"P/{self._name}/{next(self._sequence):08}/"
        self._write_keys([f"{prefix}{self._generator.randrange(2)}"
                          for _ in range(min(6, self._interface.max_batch_size))])
        self._scan_range(KeyRange(prefix, prefix + END_KEY), min_limit=2)

    def _write_keys(self, keys: Collection[str],
                    max_padding_bytes: int = _MAX_PADDING_BYTES) -> None:
        kinds = self._generator.choices(["put", "insert", "erase"], [5, 3, 2], k=len(keys))
        self._write_batch([
            Mutation(kind, key, None if kind == "erase" else self._draw_value(max_padding_bytes))
            for kind, key in zip(kinds, sorted(keys))])

    def _write_batch(self, mutations: list[Mutation]) -> None:
        start, end, batch_status, statuses = self._time_request(
            lambda: self._interface.write(mutations))
        for (kind, key, value), status in zip(
                mutations, statuses or [batch_status] * len(mutations), strict=True):
            self._record(Write(self._name, kind, start, end, status, *KeyRange.for_key(key),
                               None if value is None else hash_value(value)))
        if self._generator.random() < 0.3:
            self._get_key(mutations[-1].key)

    def _erase_shared_range(self) -> None:
        self._erase_range(self._draw_shared_range())

    def _erase_range(self, key_range: KeyRange) -> None:
        start, end, status, _ = self._time_request(lambda: self._interface.erase_range(key_range))
        self._record(Write(self._name, "erase_range", start, end, status, *key_range, None))

    def _get_shared_key(self) -> None:
        self._get_key(self._draw_shared_key())

    def _get_key(self, key: str) -> None:
        self._record_read("get", KeyRange.for_key(key), lambda: [(key, self._interface.get(key))])

    def _scan_shared_keys(self) -> None:
        self._scan_range(self._draw_shared_range())

    def _scan_route(self) -> None:
        route, now = self._draw_route(), time.monotonic()
        since = max(0, now - 0.05 * 400 ** self._generator.random())
        self._scan_range(KeyRange(f"{route}/{since:016.6f}", f"{route}/{now + 1:016.6f}"))

    def _scan_range(self, key_range: KeyRange, min_limit: int = 1) -> None:
        limit = self._generator.choice([None, min_limit * 10 ** self._generator.randrange(3)])
        self._record_scan(key_range, limit, reverse=self._generator.random() < 0.3)

    def _record_scan(self, key_range: KeyRange, limit: int | None, reverse: bool) -> None:
        kind = self._generator.choice(["scan", "stream"])

        def send_scan() -> Records:
            start = time.monotonic()
            try:
                return self._interface.scan(key_range, limit, reverse, stream=kind == "stream")
            except RequestError as error:
                if records := error.delivered_records:  # They must be what that limit returns.
                    self._record(Read(self._name, STREAM_PREFIX, start, time.monotonic(), OK,
                                      *key_range, *_split_records(records), len(records), reverse))
                raise

        self._record_read(kind, key_range, send_scan, limit, reverse)

    def _record_read(self, kind: str, key_range: KeyRange, request: Callable[[], Records],
                     limit: int | None = None, reverse: bool = False) -> None:
        start, end, status, records = self._time_request(request)
        if (kind, status) == ("get", "not_found"):
            status = OK
        self._record(Read(self._name, kind, start, end, status, *key_range,
                          *_split_records(records or []), limit, reverse))

    def _time_request(
            self, request: Callable[[], Result]) -> tuple[float, float, str, Result | None]:
        start = time.monotonic()
        try:
            status, result = OK, request()
        except RequestError as error:
            status, result = error.status, None
            if status not in (ALREADY_EXISTS, "not_found"):
                logging.warning("%s at %f: %s: %s", self._name, start, status, error)
        self._last_status = status
        return start, time.monotonic(), status, result

    def _record(self, operation: Operation) -> None:
        print(json.dumps(operation), file=self._output)

    def _draw_batch_size(self) -> int:
        return self._generator.choice([1, 1, 1, self._interface.max_batch_size])

    def _draw_route(self) -> str:
        return f"R{int(_ROUTE_COUNT * self._generator.random() ** 2)}"

    def _draw_shared_key(self) -> str:
        return _format_shared_key(int(_SHARED_KEY_COUNT * self._generator.random() ** 3))

    def _draw_shared_range(self) -> KeyRange:
        low = max(0, self._generator.randrange(-40, _SHARED_KEY_COUNT))
        high = low + int(150 ** self._generator.random())
        return KeyRange(_format_shared_key(low), _format_shared_key(high))

    def _draw_value(self, max_padding_bytes: int = _MAX_PADDING_BYTES) -> str:
        padding = self._generator.randbytes(self._generator.randrange(max_padding_bytes // 2)).hex()
        return f"{self._name}:{next(self._sequence)}:{padding}"
