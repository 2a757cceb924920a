"""`rpstore local start` and `rpstore local stop`."""

import json
import os
import signal
import socket
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Process, run_rpstore, wait_until

NODE_COUNT = 4
MAX_WORKER_COUNT = 32


@pytest.fixture
def first_port(worker_id: str) -> int:
    """The first of NODE_COUNT consecutive free ports below the ephemeral range.

    Each pytest worker has its own candidates, so parallel tests cannot pick the same ports.
    """
    worker_index = 0 if worker_id == "master" else int(worker_id.removeprefix("gw"))
    for port in range(10100 + worker_index * NODE_COUNT, 10990, MAX_WORKER_COUNT * NODE_COUNT):
        with suppress(OSError), ExitStack() as stack:
            for offset in range(NODE_COUNT):
                stack.enter_context(socket.create_server(("127.0.0.1", port + offset)))
            return port
    raise RuntimeError(f"found no {NODE_COUNT} consecutive free ports")


@pytest.fixture
def directory(tmp_path: Path) -> Iterator[Path]:
    yield tmp_path
    run_rpstore("local", "stop", "--dir", tmp_path)


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def test_start_restarts_only_stopped_nodes_and_keeps_data(directory: Path, first_port: int) -> None:
    start_arguments = ["local", "start", "--dir", directory, "--port", first_port]
    seed_options = ["--seeds", f"127.0.0.1:{first_port}"]
    run_rpstore(*start_arguments, "--nodes", NODE_COUNT, "--placement", "scatter", check=True)
    run_rpstore("put", "key", "value", *seed_options, check=True)

    first_pid = (directory / "node0.pid").read_text()
    os.kill(int((directory / "node3.pid").read_text()), signal.SIGKILL)
    wait_until(lambda: not is_listening(first_port + 3), "node 3 has exited")
    run_rpstore(*start_arguments, check=True)
    assert (directory / "node0.pid").read_text() == first_pid

    assert "Stopped 4 nodes" in run_rpstore("local", "stop", "--dir", directory).stdout
    run_rpstore(*start_arguments, check=True)
    assert run_rpstore("get", "key", *seed_options).stdout.strip() == "value"
    status = json.loads(run_rpstore("status", "--json", *seed_options).stdout)
    assert (status["nodes_up"], status["settings"]["placement"]) == (NODE_COUNT, "scatter")


def test_failed_start_reports_why_and_leaves_no_node(directory: Path, first_port: int) -> None:
    with socket.create_server(("127.0.0.1", first_port + 3)):
        result = run_rpstore("local", "start", "--dir", directory, "--port", first_port,
                             "--nodes", NODE_COUNT)
    assert result.returncode == 3
    assert "Address already in use" in result.stderr
    assert "Stopped 0 nodes" in run_rpstore("local", "stop", "--dir", directory).stdout


def test_used_seed_port_starts_no_node(directory: Path, first_port: int) -> None:
    with socket.create_server(("127.0.0.1", first_port + 2)):
        result = run_rpstore("local", "start", "--dir", directory, "--port", first_port)
    assert result.returncode == 3
    assert "Address already in use" in result.stderr
    assert not list(directory.iterdir())


def test_stop_ignores_reused_process_id(directory: Path) -> None:
    unrelated_process = Process(["sleep", "600"], directory / "node0.log")
    (directory / "node0.pid").write_text(str(unrelated_process.pid))
    assert "Stopped 0 nodes" in run_rpstore("local", "stop", "--dir", directory).stdout
    assert unrelated_process.is_running()
    unrelated_process.kill()


def test_nodes_are_found_after_their_logs_are_deleted(directory: Path, first_port: int) -> None:
    start_arguments = ["local", "start", "--dir", directory, "--port", first_port]
    run_rpstore(*start_arguments, "--nodes", NODE_COUNT, check=True)
    (directory / "node1.log").unlink()
    stop_output = run_rpstore("local", "stop", "--dir", directory).stdout
    (directory / "node1.log").touch()  # Lets the fixture stop the nodes after a failure.
    assert f"Stopped {NODE_COUNT} nodes" in stop_output

    for path in directory.glob("*.log"):
        path.unlink()
    assert f"{NODE_COUNT} nodes are running" in run_rpstore(*start_arguments, check=True).stdout
