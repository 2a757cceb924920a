"""The blocking client."""

import math
import os
import sys
import warnings
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import NamedTuple

from rpstore import _native
from rpstore._arguments import call_native
from rpstore._streams import RecordStream
from rpstore.errors import Error, InvalidArgumentError
from rpstore.key_codec import convert_to_microseconds
from rpstore.query import Table, Where, convert_conditions

Data = bytes | str
Names = str | Iterable[str]
Record = tuple[bytes, bytes]

_MAX_TIMEOUT_S = 30 * 24 * 3600  # The C++ client shortens a longer timeout to this.
_LOCAL_SEEDS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"


class Mutation(NamedTuple):
    """One element of a batch for `Client.write`."""

    kind: _native.MutationKind
    key: Data
    value: Data

    @classmethod
    def insert(cls, key: Data, value: Data) -> "Mutation":
        return cls(_native.MutationKind.INSERT, key, value)

    @classmethod
    def put(cls, key: Data, value: Data) -> "Mutation":
        return cls(_native.MutationKind.PUT, key, value)

    @classmethod
    def erase(cls, key: Data) -> "Mutation":
        return cls(_native.MutationKind.ERASE, key, b"")


class Location(NamedTuple):
    """A bucket. `high` is None for the last one; `replicas` lists the leader first."""

    low: bytes
    high: bytes | None
    epoch: int
    group: int
    replicas: list[str]


class ChangePage(NamedTuple):
    """To update a copy, delete `erased` and `lost` from it, store `records`, and save `cursor`.

    An interval is [start, end), and None is unbounded. `lost` may lack unerased keys. Unless
    `is_complete`, the window continues on the next page.
    """

    erased: list[tuple[bytes, bytes | None]]
    lost: list[tuple[bytes, bytes | None]]
    records: list[Record]
    cursor: str
    is_complete: bool


@dataclass(frozen=True)
class RouteInterval:
    """The routes whose names lie in [start, end), compared as bytes. None is unbounded."""

    start: str = ""
    end: str | None = None


Routes = Iterable[str] | RouteInterval


def _resolve_option(value: str | None, name: str) -> str:
    """Returns `value`, else the variable RPSTORE_<NAME>, else "". Neither may be given empty."""
    variable = f"RPSTORE_{name.upper()}"
    if value == "":
        raise InvalidArgumentError(f"{name} is empty; pass None for the default")
    if value is None and os.environ.get(variable) == "":
        raise InvalidArgumentError(
            f"the environment variable {variable} is empty; set it, unset it or pass {name}")
    return os.environ.get(variable, "") if value is None else value


class BaseClient:
    """The connection that `Client` and `AsyncClient` have in common."""

    def __init__(
        self,
        seeds: str | Iterable[str] | None = None,
        *,
        timeout: float = 5.0,
        tls_dir: str | os.PathLike[str] | None = None,
        cluster_id: str | None = None,
    ) -> None:
        if seeds is None:
            seeds = _resolve_option(None, "seeds") or _LOCAL_SEEDS
        if isinstance(seeds, str):
            seeds = [seeds]
        tls_dir = _resolve_option(None if tls_dir is None else os.fspath(tls_dir), "tls_dir")
        cluster_id = _resolve_option(cluster_id, "cluster_id")
        if math.isnan(timeout):
            raise InvalidArgumentError("timeout is not a number")
        timeout = max(-_MAX_TIMEOUT_S, min(timeout, _MAX_TIMEOUT_S))
        self._timeout = timeout
        self._process_id = os.getpid()
        self._handle: _native.Client | None = call_native(
            _native.Client, list(seeds), timedelta(seconds=timeout),
            os.path.abspath(tls_dir) if tls_dir else "", cluster_id,
        )

    def get_stats(self) -> dict[str, int]:
        """Returns the counters of this client, such as retries and forwards."""
        return self._get_handle().get_stats()

    def _get_handle(self) -> _native.Client:
        handle = self._handle
        if handle is None:
            raise InvalidArgumentError("the client is closed")
        if os.getpid() != self._process_id:
            raise InvalidArgumentError("the client was opened before fork(); open a new one")
        return handle


class Client(BaseClient):
    """A thread-safe connection to a cluster. Every call releases the GIL.

    Keys and values are bytes; a str argument is encoded as UTF-8. `seeds`, `tls_dir` and
    `cluster_id` default to the environment variables RPSTORE_SEEDS, RPSTORE_TLS_DIR and
    RPSTORE_CLUSTER_ID. With seeds of the form "ID@HOST:PORT,...", or with `cluster_id`, the client
    refuses every other cluster. `timeout` is in seconds.
    """

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections once the calls in progress have returned."""
        self._handle = None

    def insert(self, key: Data, value: Data) -> None:
        """Stores a new record. Raises AlreadyExistsError if `key` has another value."""
        call_native(self._get_handle().insert, key, value)

    def put(self, key: Data, value: Data) -> None:
        """Stores a record, replacing any previous value."""
        call_native(self._get_handle().put, key, value)

    def erase(self, key: Data) -> None:
        """Erases the record of `key`, if there is one."""
        call_native(self._get_handle().erase, key)

    def erase_range(self, start: Data, end: Data) -> None:
        """Erases [start, end). Raises InvalidArgumentError if a bound is empty."""
        call_native(self._get_handle().erase_range, start, end)

    def write(self, mutations: Iterable[Mutation]) -> list[Error | None]:
        """Applies a batch, not atomically. Returns None or an error for each mutation."""
        return call_native(self._get_handle().write, list(mutations))

    def get(self, key: Data) -> bytes:
        """Returns the value of `key`, or raises NotFoundError."""
        return call_native(self._get_handle().get, key)

    def scan(
        self, start: Data = b"", end: Data | None = None, *,
        prefix: Data | None = None, where: Where = (), limit: int | None = None,
        reverse: bool = False,
    ) -> list[Record]:
        """Returns every (key, value) in [start, end), or with `prefix`, in key order."""
        return self._get_handle().scan(
            build_scan_options(start, end, prefix, where, limit, reverse))

    def scan_stream(
        self, start: Data = b"", end: Data | None = None, *,
        prefix: Data | None = None, where: Where = (), limit: int | None = None,
        reverse: bool = False,
    ) -> Iterator[Record]:
        """Like `scan`, in bounded memory. The iterator raises if the scan is incomplete."""
        return RecordStream(
            lambda: build_scan_options(start, end, prefix, where, limit, reverse), self._read_page)

    def scan_route(
        self, route: str, since: datetime | None = None, until: datetime | None = None, *,
        where: Where = (), limit: int | None = None, reverse: bool = False,
    ) -> list[Record]:
        """Returns the records of `route` with a time in [since, until). None is unbounded."""
        return self.scan_routes([route], since, until, where=where, limit=limit, reverse=reverse)

    def scan_routes(
        self, routes: Routes, since: datetime | None = None, until: datetime | None = None, *,
        where: Where = (), limit: int | None = None, reverse: bool = False,
    ) -> list[Record]:
        """Like `scan_route`, for a list or an interval of routes. The result is in key order."""
        return self._get_handle().scan(
            build_route_options(routes, since, until, where, limit, reverse))

    def scan_routes_stream(
        self, routes: Routes, since: datetime | None = None, until: datetime | None = None, *,
        where: Where = (), limit: int | None = None, reverse: bool = False,
    ) -> Iterator[Record]:
        """Like `scan_routes`, in bounded memory. The iterator raises if the scan is incomplete."""
        return RecordStream(
            lambda: build_route_options(routes, since, until, where, limit, reverse),
            self._read_page)

    def query(
        self, routes: Routes | None = None, since: datetime | None = None,
        until: datetime | None = None, *, start: Data = b"", end: Data | None = None,
        prefix: Data | None = None, where: Where = (), columns: Names = (), group_by: Names = (),
        interval: timedelta | None = None, time_zone: str = "UTC", limit: int | None = None,
        reverse: bool = False,
    ) -> Table:
        """Returns typed columns for `routes` and times, or for `start` and `end`, or `prefix`.

        The default is all columns. With `group_by` or `interval`, it counts the records of each
        group instead. A single route or column may be given as a str.
        """
        scan = select_range(routes, since, until, start, end, prefix, where, limit, reverse)
        options = build_query_options(scan, columns, group_by, interval, time_zone)
        return Table(self._get_handle().query(options), time_zone)

    def read_changes(
        self, routes: Routes | None = None, since: datetime | None = None,
        until: datetime | None = None, *, start: Data = b"", end: Data | None = None,
        prefix: Data | None = None, cursor: str | None = None, shard: tuple[int, int] = (0, 1),
    ) -> ChangePage:
        """Returns a page of what has changed since `cursor`, or of all records without one.

        The keys are selected as in `query`, and `shard` is (index, count). Both must be the same in
        every call with one cursor.
        """
        scan = select_range(routes, since, until, start, end, prefix, (), None, False)
        options = build_change_options(scan, shard, cursor)
        return ChangePage(*self._get_handle().read_changes(options))

    def locate(self, key: Data) -> Location:
        """Returns the bucket that contains `key`."""
        return Location(*call_native(self._get_handle().locate, key))

    def _read_page(
        self, options: _native.ScanOptions
    ) -> tuple[list[Record], _native.ScanOptions | None]:
        return self._get_handle().scan_page(options)


def build_scan_options(
    start: Data, end: Data | None, prefix: Data | None, where: Where, limit: int | None,
    reverse: bool,
) -> _native.ScanOptions:
    if prefix is None:
        options = call_native(_native.ScanOptions, start, end)
    elif start or end is not None:
        raise InvalidArgumentError("prefix cannot be combined with start or end")
    else:
        options = call_native(_native.ScanOptions.for_prefix, prefix)
    return _set_common_options(options, where, limit, reverse)


def build_route_options(
    routes: Routes, since: datetime | None, until: datetime | None, where: Where,
    limit: int | None, reverse: bool,
) -> _native.ScanOptions:
    times_us = [None if time is None else convert_to_microseconds(time) for time in (since, until)]
    if isinstance(routes, RouteInterval):
        options = call_native(_native.ScanOptions.for_route_interval, routes.start, routes.end,
                              *times_us)
    elif isinstance(routes, (str, bytes)):  # Each character would be taken for a route.
        raise TypeError(f"routes is the single string {routes!r}; pass a list or a RouteInterval")
    else:
        options = call_native(_native.ScanOptions.for_routes, list(routes), *times_us)
    options.require_time = True
    return _set_common_options(options, where, limit, reverse)


def select_range(
    routes: Routes | None, since: datetime | None, until: datetime | None, start: Data,
    end: Data | None, prefix: Data | None, where: Where, limit: int | None, reverse: bool,
) -> _native.ScanOptions:
    if routes is None:
        if since is not None or until is not None:
            raise InvalidArgumentError("since and until require routes")
        return build_scan_options(start, end, prefix, where, limit, reverse)
    if start or end is not None or prefix is not None:
        raise InvalidArgumentError("routes cannot be combined with start, end or prefix")
    options = build_route_options(
        [routes] if isinstance(routes, str) else routes, since, until, where, limit, reverse)
    options.require_time = since is not None or until is not None
    return options


def build_query_options(
    scan: _native.ScanOptions, columns: Names, group_by: Names, interval: timedelta | None,
    time_zone: str,
) -> _native.QueryOptions:
    interval_us = None
    if interval is not None:
        interval_us = max(0, min(interval // timedelta(microseconds=1), sys.maxsize))
    return call_native(_native.QueryOptions, scan, _list_names(columns), _list_names(group_by),
                       interval_us, time_zone)


def _list_names(names: Names) -> list[str]:
    if not isinstance(names, str):
        return list(names)
    if "," in names:
        raise InvalidArgumentError(f"{names!r} may be one column or several; pass a list of names")
    return [names]


def build_change_options(
    scan: _native.ScanOptions, shard: tuple[int, int], cursor: str | None
) -> _native.ChangeOptions:
    index, count = shard
    if not 0 <= index < count < 2**32:
        raise InvalidArgumentError(f"shard is {shard}; it must be (index, count), counting from 0")
    if cursor == "":
        raise InvalidArgumentError("cursor is empty; pass None to read every record")
    options = call_native(_native.ChangeOptions, scan, index, count, cursor or "")
    if options.adopt_time_filter_of_cursor():
        warnings.warn("this cursor omits the keys that have no time; to include them, start with "
                      "an empty copy and without a cursor", stacklevel=3)
    return options


def _set_common_options(
    options: _native.ScanOptions, where: Where, limit: int | None, reverse: bool
) -> _native.ScanOptions:
    if limit is not None and limit < 0:
        raise InvalidArgumentError(f"limit {limit} is negative")
    options.limit = None if limit is None else min(limit, sys.maxsize)
    options.reverse = reverse
    options.where = convert_conditions(where)
    return options
