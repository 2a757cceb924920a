"""Runs `rpstore gateway` for a test."""

import socket
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import Process, get_binary_path, reserve_port, wait_until


@dataclass
class Gateway:
    http_address: str
    process: Process


def get_address(reservation: socket.socket) -> str:
    return f"127.0.0.1:{reservation.getsockname()[1]}"


@contextmanager
def run_gateway(directory: Path, seeds: str, *options: object,
                expected_log: str = "the cluster is reachable") -> Iterator[Gateway]:
    with reserve_port() as reservation:
        address = get_address(reservation)
        process = Process(
            [get_binary_path(), "gateway", "--seeds", seeds, "--http", address, *options],
            directory / f"gateway-{address}.log")
        try:
            for text in "listening on", expected_log:
                wait_until(lambda: text in process.read_log(), f"the gateway logs {text!r}", 30)
            yield Gateway(address, process)
        finally:
            process.kill()
