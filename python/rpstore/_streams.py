"""The iterators of streamed scans.

They are no generators, since a generator that has raised looks exhausted. After an error they raise
it again, and after an interrupted wait they continue.
"""

import asyncio
import contextlib
import operator
import threading
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from typing import Any

from rpstore._native import RecordBatch, ScanOptions
from rpstore.errors import Error, UnavailableError

Record = tuple[bytes, bytes]
# Returns the records of a page, and the options that scan the rest or None.
PageReader = Callable[[ScanOptions], tuple[list[Record], ScanOptions | None]]
# Passes the records in batches to its second argument instead.
AsyncPageReader = Callable[
    [ScanOptions, Callable[[RecordBatch], None]], Coroutine[Any, Any, ScanOptions | None]]


class _StreamPosition:
    """Like every other error, an invalid argument is raised by the iterator."""

    def __init__(self, build_options: Callable[[], ScanOptions]) -> None:
        self._records: Iterator[Record] = iter(())
        self._options: ScanOptions | None = None
        self._error: Exception | None = None
        try:
            self._options = build_options()
        except Exception as error:
            self._error = error

    def _discard_rest(self) -> None:
        self._records, self._options, self._error = iter(()), None, None


class RecordStream(_StreamPosition, Iterator[Record]):
    def __init__(self, build_options: Callable[[], ScanOptions], read_page: PageReader) -> None:
        super().__init__(build_options)
        self._read_page = read_page
        self._page_lock = threading.RLock()  # A signal handler may use the stream during a wait.

    def __next__(self) -> Record:
        while True:
            # Unlike after a call of next(), no signal handler runs before the return.
            for record in self._records:
                return record
            with self._page_lock:
                if operator.length_hint(self._records) == 0:
                    self._load_page()

    def close(self) -> None:
        with self._page_lock:
            self._discard_rest()

    def _load_page(self) -> None:
        if self._error:
            raise self._error.with_traceback(None)
        if (options := self._options) is None:
            raise StopIteration
        try:
            records, next_options = self._read_page(options)
        except Error as error:
            self._error = error
            raise
        page = iter(records)
        # A signal handler may have closed or advanced the stream. None runs from here on.
        if self._options is options:
            self._records, self._options = page, next_options


class AsyncRecordStream(_StreamPosition, AsyncIterator[Record]):
    def __init__(
        self, build_options: Callable[[], ScanOptions], read_page: AsyncPageReader
    ) -> None:
        self._page: asyncio.Task[ScanOptions | None] | None = None
        super().__init__(build_options)
        self._read_page = read_page
        self._batches: deque[RecordBatch] = deque()
        self._progress = asyncio.Event()

    def __del__(self) -> None:
        self._cancel_page()

    async def __anext__(self) -> Record:
        while True:
            for record in self._records:
                return record
            if self._error:
                raise self._error.with_traceback(None)
            if not self._batches and self._page and not self._page.done():
                self._progress.clear()
                await self._progress.wait()
            elif self._batches or self._options:
                # It remains set if a signal handler interrupts the step.
                self._error = UnavailableError("the stream was interrupted, and is incomplete")
                self._error = self._advance_page()
            else:
                raise StopAsyncIteration

    async def aclose(self) -> None:
        self._cancel_page()
        self._page, self._batches = None, deque()
        self._discard_rest()

    def _advance_page(self) -> Exception | None:
        """Takes the next records, ends the page or starts the next one. Returns its error."""
        if self._batches:
            records = self._batches[0].take_records()
            self._records = iter(records)
            if not records:
                self._batches.popleft()
        elif self._page:
            try:
                self._options, self._page = self._page.result(), None
            except asyncio.CancelledError:
                return UnavailableError("the stream's task was cancelled, so it is incomplete")
            except Exception as error:
                return error
        elif self._options:
            self._start_page(self._options)
        return None

    def _start_page(self, options: ScanOptions) -> None:
        # The task must not refer to the stream, whose finalizer cancels it.
        batches = self._batches
        progress = self._progress = asyncio.Event()

        def add_batch(batch: RecordBatch) -> None:
            batches.append(batch)
            progress.set()

        def end_page(page: "asyncio.Task[ScanOptions | None]") -> None:
            if not page.cancelled():
                page.exception()  # Otherwise the error of an abandoned stream is logged.
            progress.set()

        self._page = asyncio.create_task(self._read_page(options, add_batch))
        self._page.add_done_callback(end_page)

    def _cancel_page(self) -> None:
        if self._page and not self._page.done():
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                self._page.get_loop().call_soon_threadsafe(self._page.cancel)
