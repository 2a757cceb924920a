"""`rpstore server`: options, the configuration file, event loops, signals and bad connections."""

import configparser
import fcntl
import os
import signal
import socket
import struct
import subprocess
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Cluster, NamespaceNetwork, Node, get_binary_path, run_rpstore, wait_until

PLAIN_PREAMBLE = b"RPST1\x01\x00\x00"
NO_FREE_DESCRIPTORS_PREAMBLE = b"RPST1\x07\x00\x00"


def run_failing_server(data_directory: Path, *options: object, exit_status: int = 2) -> str:
    result = run_rpstore("server", "--data-dir", data_directory, *options)
    assert result.returncode == exit_status, result.stderr
    return result.stderr


def open_socket(node: Node) -> socket.socket:
    host, port = node.address.split(":")
    return socket.create_connection((host, int(port)), timeout=60)


@pytest.mark.parametrize("options, expected_message", [
    (["--listen", "0.0.0.0:7400"], "give --tls-dir, or --insecure"),
    (["--listen", "0.0.0.0:7400", "--insecure"], "give --advertise"),
    (["--http", "0.0.0.0:8400", "--join", "malformed"], "--http 0.0.0.0:8400 is reachable"),
    (["--listen", "127.0.0.1:99999"], "port from 1 to 65535"),
    (["--join", "depot"], '--join: address "depot"'),
    (["--threads", "0"], "the limit is 1 to 64"),
    (["--memory-limit", "255MiB"], "the minimum is 256MiB"),
    (["--memory-limit", "512MiB", "--threads", "4"], "the minimum is 640MiB"),
    (["--memory-limit", "256MiB", "--buffer-memory", "129MiB"], "allow 16MiB to 128MiB"),
    (["--buffer-memory", "1MiB"], "allow 16MiB to"),
])
def test_bad_option_is_refused_before_any_write(tmp_path: Path, options: list[str],
                                                expected_message: str) -> None:
    assert expected_message in run_failing_server(tmp_path / "data", *options)
    assert not (tmp_path / "data").exists()


@pytest.mark.parametrize("line, expected_message", [
    ("thread = 2", "rpstore.toml:2: thread: unknown key"),
    ('threads = "two"', "rpstore.toml:2: threads: expected an integer"),
    ('join = "127.0.0.1:7400"', "expected an array of strings"),
    ("listen = ", "rpstore.toml:2: "),
])
def test_configuration_error_names_its_line(tmp_path: Path, line: str,
                                            expected_message: str) -> None:
    config_path = tmp_path / "rpstore.toml"
    config_path.write_text(f'zone = "north"\n{line}\n')
    assert expected_message in run_failing_server(tmp_path / "data", "--config", config_path)


def test_flags_override_the_configuration_file(cluster: Cluster, tmp_path: Path) -> None:
    config_path = tmp_path / "rpstore.toml"
    config_path.write_text('zone = "north"\nthreads = 2\nmemory-limit = "384MiB"\n')
    node = cluster.add_node("--config", config_path, "--zone", "south")

    def list_reported_settings() -> list[tuple[str, int]]:
        return [(entry["zone"], entry["threads"]) for entry in cluster.get_status()["nodes"]
                if entry["address"] == node.address]

    wait_until(lambda: list_reported_settings() == [("south", 2)], "the node reports its settings")


def test_directory_and_port_in_use_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster.nodes[0]
    options = ["--listen", node.address, "--runtime-dir", node.runtime_directory]
    assert "locked by another process" in run_failing_server(node.data_directory, *options,
                                                             exit_status=3)
    assert "already in use" in run_failing_server(tmp_path / "data", *options, exit_status=3)


def test_node_waits_for_the_lock_of_an_exiting_process(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.kill()
    lock_file = (node.data_directory / "lock").open()
    fcntl.flock(lock_file, fcntl.LOCK_EX)
    threading.Timer(0.5, lock_file.close).start()
    node.start()
    cluster.wait_until_healthy()
    assert cluster.get_status()["nodes_up"] == len(cluster.nodes)


def test_no_group_has_two_replicas_in_one_process(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(server_options=["--threads", 3],
                            init_options=["--bucket-capacity", "16KiB", "--placement", "scatter"])
    wait_until(lambda: cluster.get_status()["groups"] >= 18, "every event loop has founded groups")
    load = cluster.start_bench("--preload", 5000, "--duration", "0s")
    load.wait_for_report()
    status = cluster.get_status()
    assert [node["threads"] for node in status["nodes"]] == [3, 3, 3]
    for group in status["group_details"]:
        assert len({address.partition("/")[0] for address in group["replicas"]}) == 3

    cluster.nodes[0].kill()
    assert cluster.get_status()["nodes_down"] == 1
    assert len(cluster.run_command("scan", "--format", "jsonl").stdout.splitlines()) == 5000
    assert "would abandon the replicas" in run_failing_server(cluster.nodes[0].data_directory,
                                                              "--threads", 2)
    cluster.nodes[0].start()
    cluster.wait_until_healthy()
    cluster.run_command("verify")


def test_malformed_input_closes_only_its_connection(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    expected_log_messages = {
        b"GET / HTTP/1.1\r\n\r\n": "does not use the rpstore protocol",
        PLAIN_PREAMBLE + b"\xff" * 4: "exceeds the limit of 33554432",
        PLAIN_PREAMBLE + struct.pack("<I", 3) + b"abc": "shorter than its header",
        PLAIN_PREAMBLE + struct.pack("<I", 40) + b"\x01" * 40: "fails its checksum",
    }
    for payload, expected_message in expected_log_messages.items():
        with open_socket(node) as connection, suppress(ConnectionResetError):
            connection.sendall(payload)
            connection.makefile("rb").read()
        wait_until(lambda: expected_message in node.get_process().read_log(),
                   f"the log has {expected_message!r}")
    cluster.run_command("put", "key", "value", "--seeds", node.address)


def test_stalled_frames_close_no_connection_that_is_sending(start_cluster) -> None:
    node = start_cluster(server_options=["--memory-limit", "256MiB"]).nodes[0]

    def start_frame(frame_bytes: int) -> socket.socket:
        connection = stack.enter_context(open_socket(node))
        connection.sendall(PLAIN_PREAMBLE + struct.pack("<I", frame_bytes))
        assert len(connection.recv(8)) == 8
        return connection

    with ExitStack() as stack:
        for _ in range(20):
            start_frame(32 << 20)
        wait_until(lambda: "incomplete frames exceed" in node.get_process().read_log(),
                   "the announced frames fill their memory")
        with suppress(ConnectionError):
            start_frame(1 << 20).sendall(b"\x01" * (1 << 20))
        wait_until(lambda: "fails its checksum" in node.get_process().read_log(),
                   "the node has read the whole frame")


def test_connections_cannot_take_the_descriptors_that_files_need(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.command = ["prlimit", "--nofile=256", *node.command]
    node.restart()
    cluster.wait_until_healthy()
    with ExitStack() as stack:
        connections = [stack.enter_context(open_socket(node)) for _ in range(300)]
        assert connections[-1].recv(8) == NO_FREE_DESCRIPTORS_PREAMBLE
        assert len(list(Path(f"/proc/{node.get_process().pid}/fd").iterdir())) < 200
    cluster.run_command("put", "key", "value", "--seeds", node.address)


def test_systemd_unit_never_stops_restarting_after_a_temporary_fault() -> None:
    unit = configparser.ConfigParser()
    unit.read(Path(__file__).resolve().parents[2] / "packaging/rpstore.service")
    assert unit["Service"]["Restart"] == "on-failure"
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"


def test_sighup_does_not_end_a_node(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.get_process().send_signal(signal.SIGHUP)
    cluster.run_command("put", "key", "value")
    cluster.check_nodes()


def test_nodes_serve_and_stop_while_their_log_pipe_is_full(start_cluster: Callable[..., Cluster],
                                                           tmp_path: Path) -> None:
    pipe_path = tmp_path / "log"
    os.mkfifo(pipe_path)
    with open(os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        cluster = start_cluster(server_wrapper=["sh", "-c", 'exec "$@" 2>"$0"', str(pipe_path)])
        cluster.run_command("erase", "key")
        cluster.nodes[0].stop()
        cluster.run_command("put", "key", "value")
        wait_until(lambda: b"leading group" in (pipe.read(1 << 20) or b""), "the log continues")


@pytest.mark.parametrize("command", ["server", "gateway"])
@pytest.mark.parametrize("failure, exit_status", [("address", 3), ("configuration", 2)])
def test_failed_start_exits_while_the_log_pipe_is_full(tmp_path: Path, command: str, failure: str,
                                                       exit_status: int) -> None:
    read_end, write_end = os.pipe()
    with open(read_end, "rb"), open(write_end, "wb", buffering=0) as pipe, \
            socket.create_server(("127.0.0.1", 0)) as listener:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        options = (["--data-dir", str(tmp_path / "data"), "--listen", address]
                   if command == "server" else ["--seeds", address, "--http", address])
        if failure == "configuration":
            options += ["--config", str(tmp_path / "missing.toml")]
        result = subprocess.run([get_binary_path(), command, *options], stderr=pipe, timeout=20)
    assert result.returncode == exit_status


@pytest.mark.skipif(not NamespaceNetwork.is_permitted(), reason="needs user namespaces")
@pytest.mark.parametrize("container_limit, expected_message", [
    ("max", "--memory-limit 2GiB"),
    (8 << 30, "--memory-limit 2GiB"),
    (1 << 30, "--memory-limit 768MiB"),
    (200 << 20, "--memory-limit is 256MiB, but the container's limit is 200MiB"),
])
def test_default_memory_limit_fits_the_container(tmp_path: Path, container_limit: object,
                                                 expected_message: str) -> None:
    for path in (tmp_path / "memory.max", tmp_path / "memory/memory.limit_in_bytes"):
        path.parent.mkdir(exist_ok=True)
        path.write_text(f"{container_limit}\n")
    # The refusal of --buffer-memory names the limit.
    result = subprocess.run(
        ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
         'mount --bind "$0" /sys/fs/cgroup && exec "$@"', tmp_path, get_binary_path(), "server",
         "--data-dir", tmp_path / "data", "--buffer-memory", "1MiB"],
        capture_output=True, text=True, timeout=60)
    assert expected_message in result.stderr
