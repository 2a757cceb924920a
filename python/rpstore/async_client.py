"""The client for asyncio."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from datetime import datetime, timedelta
from typing import Any, NamedTuple, cast

from rpstore import _native
from rpstore._arguments import call_native
from rpstore._native import CallQueue, RecordBatch
from rpstore._streams import AsyncRecordStream
from rpstore.client import (
    BaseClient, ChangePage, Data, Location, Mutation, Names, Record, Routes, build_change_options,
    build_query_options, build_route_options, build_scan_options, select_range,
)
from rpstore.errors import Error, OutcomeUnknownError, UnavailableError
from rpstore.query import Table, Where

_WRITES = (CallQueue.insert, CallQueue.put, CallQueue.erase, CallQueue.erase_range, CallQueue.write)


class _Call(NamedTuple):
    future: asyncio.Future[Any]
    start: Callable[..., None]
    # For a page of a stream: receives each batch of records that precedes the call's result.
    add_batch: Callable[[RecordBatch], None] | None


class _PendingCalls:
    """The calls that are awaited on one event loop."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.by_id: dict[int, _Call] = {}
        self.queue = CallQueue()
        self.call_ids = itertools.count()
        loop.add_reader(self.queue, self._deliver_outcomes)

    def _deliver_outcomes(self) -> None:
        current = None
        try:
            for call_id in self.queue.take_ready_ids():
                if (call := self.by_id.get(call_id)) and not call.future.done():
                    current = call
                    self._deliver_outcome(call_id, call)
                    current = None
        except BaseException:  # From a signal handler. The loop may run again.
            self.queue.restore_ready_ids()
            if current and not current.future.done():
                error_class = OutcomeUnknownError if current.start in _WRITES else UnavailableError
                current.future.set_exception(error_class("a signal interrupted the call's result"))
            raise

    def _deliver_outcome(self, call_id: int, call: _Call) -> None:
        try:
            outcome = self.queue.take_outcome(call_id)
        except Exception as error:
            call.future.set_exception(error)
            return
        if call.add_batch and isinstance(outcome, RecordBatch):
            call.add_batch(outcome)
        else:
            call.future.set_result(outcome)


# An entry exists only while it has calls, so it does not keep a finished event loop alive.
_pending_calls: dict[asyncio.AbstractEventLoop, _PendingCalls] = {}


def _release_results_of_stopped_loops() -> None:
    """A stopped loop may never resume its tasks, so their results would hold the read budget."""
    for loop in list(_pending_calls):
        if loop.is_closed() and (calls := _pending_calls.pop(loop, None)):
            for call_id in list(calls.by_id):
                calls.queue.discard_call(call_id)
        elif not loop.is_running() and (calls := _pending_calls.get(loop)):
            calls.queue.release_read_budget()


async def _await_call(
    start_call: Callable[..., None], *arguments: object,
    add_batch: Callable[[RecordBatch], None] | None = None,
) -> Any:
    _release_results_of_stopped_loops()
    loop = asyncio.get_running_loop()
    calls = _pending_calls.get(loop) or _pending_calls.setdefault(loop, _PendingCalls(loop))
    call_id = next(calls.call_ids)
    call = calls.by_id[call_id] = _Call(loop.create_future(), start_call, add_batch)
    try:
        call_native(start_call, calls.queue, call_id, *arguments)
        del arguments  # They would keep the client open, and a batch in memory.
        return await call.future
    finally:
        calls.queue.discard_call(call_id)
        del calls.by_id[call_id]
        if not calls.by_id:
            _pending_calls.pop(loop, None)
            loop.remove_reader(calls.queue)


class AsyncClient(BaseClient):
    """Has the arguments and methods of `Client`, as coroutines. A waiting call holds no thread.

    Cancelling a call stops a read, but a write may still be stored.
    """

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, exception_class: type[BaseException] | None, *_: object) -> None:
        if exception_class and issubclass(
                exception_class, (asyncio.CancelledError, KeyboardInterrupt)):
            self._handle = None  # These do not wait for cancelled writes.
        await self.close()

    async def close(self) -> None:
        """Waits for the calls in progress, including cancelled ones, and closes the connections."""
        handle, self._handle = self._handle, None
        if handle is not None:
            await _await_call(CallQueue.close, handle)

    async def insert(self, key: Data, value: Data) -> None:
        await self._run_call(CallQueue.insert, key, value)

    async def put(self, key: Data, value: Data) -> None:
        await self._run_call(CallQueue.put, key, value)

    async def erase(self, key: Data) -> None:
        await self._run_call(CallQueue.erase, key)

    async def erase_range(self, start: Data, end: Data) -> None:
        await self._run_call(CallQueue.erase_range, start, end)

    async def write(self, mutations: Iterable[Mutation]) -> list[Error | None]:
        return cast(list[Error | None], await self._run_call(CallQueue.write, list(mutations)))

    async def get(self, key: Data) -> bytes:
        return cast(bytes, await self._run_call(CallQueue.get, key))

    async def scan(
        self, start: Data = b"", end: Data | None = None, *,
        prefix: Data | None = None, where: Where = (), limit: int | None = None,
        reverse: bool = False,
    ) -> list[Record]:
        options = build_scan_options(start, end, prefix, where, limit, reverse)
        return cast(list[Record], await self._run_call(CallQueue.scan, options, self._timeout))

    def scan_stream(
        self, start: Data = b"", end: Data | None = None, *,
        prefix: Data | None = None, where: Where = (), limit: int | None = None,
        reverse: bool = False,
    ) -> AsyncIterator[Record]:
        return AsyncRecordStream(
            lambda: build_scan_options(start, end, prefix, where, limit, reverse), self._read_page)

    async def scan_route(
        self, route: str, since: datetime | None = None, until: datetime | None = None, *,
        where: Where = (), limit: int | None = None, reverse: bool = False,
    ) -> list[Record]:
        return await self.scan_routes(
            [route], since, until, where=where, limit=limit, reverse=reverse)

    async def scan_routes(
        self, routes: Routes, since: datetime | None = None, until: datetime | None = None, *,
        where: Where = (), limit: int | None = None, reverse: bool = False,
    ) -> list[Record]:
        options = build_route_options(routes, since, until, where, limit, reverse)
        return cast(list[Record], await self._run_call(CallQueue.scan, options, self._timeout))

    def scan_routes_stream(
        self, routes: Routes, since: datetime | None = None, until: datetime | None = None, *,
        where: Where = (), limit: int | None = None, reverse: bool = False,
    ) -> AsyncIterator[Record]:
        return AsyncRecordStream(
            lambda: build_route_options(routes, since, until, where, limit, reverse),
            self._read_page)

    async def query(
        self, routes: Routes | None = None, since: datetime | None = None,
        until: datetime | None = None, *, start: Data = b"", end: Data | None = None,
        prefix: Data | None = None, where: Where = (), columns: Names = (), group_by: Names = (),
        interval: timedelta | None = None, time_zone: str = "UTC", limit: int | None = None,
        reverse: bool = False,
    ) -> Table:
        scan = select_range(routes, since, until, start, end, prefix, where, limit, reverse)
        options = build_query_options(scan, columns, group_by, interval, time_zone)
        return Table(await self._run_call(CallQueue.query, options), time_zone)

    async def read_changes(
        self, routes: Routes | None = None, since: datetime | None = None,
        until: datetime | None = None, *, start: Data = b"", end: Data | None = None,
        prefix: Data | None = None, cursor: str | None = None, shard: tuple[int, int] = (0, 1),
    ) -> ChangePage:
        scan = select_range(routes, since, until, start, end, prefix, (), None, False)
        options = build_change_options(scan, shard, cursor)
        return ChangePage(*await self._run_call(CallQueue.read_changes, options))

    async def locate(self, key: Data) -> Location:
        return Location(*await self._run_call(CallQueue.locate, key))

    async def _read_page(
        self, options: _native.ScanOptions, add_batch: Callable[[RecordBatch], None]
    ) -> _native.ScanOptions | None:
        return cast(_native.ScanOptions | None, await _await_call(
            CallQueue.scan_page, self._get_handle(), options, add_batch=add_batch))

    def _run_call(self, start_call: Callable[..., None], *arguments: object) -> Awaitable[Any]:
        return _await_call(start_call, self._get_handle(), *arguments)
