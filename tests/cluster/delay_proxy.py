"""Adds latency to the TCP connections of loopback servers."""

import asyncio
import threading
from collections.abc import Sequence
from contextlib import AsyncExitStack, closing, suppress
from functools import partial

from gateway import get_address
from harness import reserve_port


class DelayProxy:
    """A context manager that forwards `addresses[i]` to `targets[i]`.

    Each direction of a connection is delayed by `delay_seconds`, which may be raised at any time.
    """

    def __init__(self, targets: Sequence[str]) -> None:
        self.delay_seconds = 0.0
        self._listeners = {target: reserve_port() for target in targets}
        self.addresses = [get_address(listener) for listener in self._listeners.values()]
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve_listeners()))

    def __enter__(self) -> "DelayProxy":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._thread.join()

    async def _serve_listeners(self) -> None:
        async with AsyncExitStack() as stack:
            for target, listener in self._listeners.items():
                server = await asyncio.start_server(partial(self._connect_target, target),
                                                    sock=listener)
                stack.callback(server.close)
            await asyncio.to_thread(self._stop_event.wait)

    async def _connect_target(self, target: str, reader: asyncio.StreamReader,
                              writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            host, port = target.split(":")
            target_reader, target_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(self._copy_bytes(reader, target_writer),
                                 self._copy_bytes(target_reader, writer))

    async def _copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        def write_if_open(data: bytes) -> None:
            if not writer.is_closing():
                writer.write(data)

        with closing(writer):
            while data := await reader.read(2**16):
                asyncio.get_running_loop().call_later(self.delay_seconds, write_if_open, data)
            await asyncio.sleep(self.delay_seconds)
