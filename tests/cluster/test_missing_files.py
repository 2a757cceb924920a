"""A node with a missing or unreadable file stops, and loses nothing once the file is back."""

import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from record_files import import_records, make_records, scan_records


@pytest.mark.parametrize("pattern, is_unreadable", [
    ("groups/*/checkpoint", True), ("groups", False), ("wal/*.wal", False)])
def test_start_without_a_file_loses_no_write(cluster: Cluster, tmp_path: Path, pattern: str,
                                             is_unreadable: bool) -> None:
    first, second, lagging = cluster.nodes
    lagging.kill()
    records = make_records("R1/", 1000)
    import_records(cluster, records)
    first.kill()
    second.kill()

    paths = list(first.data_directory.glob(pattern))
    moved_paths = [path.rename(tmp_path / f"moved{index}") for index, path in enumerate(paths)]
    for path in paths if is_unreadable else []:
        path.symlink_to(path)  # Unlike EACCES, ELOOP applies to root too.
    first.start()
    log = first.wait_for_failure()
    assert any(str(path) in log.splitlines()[-1] for path in paths), log
    for path, moved_path in zip(paths, moved_paths):
        moved_path.rename(path)

    first.start()
    lagging.start()
    assert scan_records(cluster, "--timeout", "60s") == records


def test_witness_is_deleted_only_if_the_runtime_directory_changes(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    node = cluster.nodes[0]
    node.kill()
    first_directory = node.runtime_directory
    [witness_path] = first_directory.glob("*.witness")
    node.runtime_directory = tmp_path / "link"
    node.runtime_directory.symlink_to(first_directory)
    with witness_path.open("rb") as witness:
        node.start()
        cluster.wait_until_healthy()
        assert os.fstat(witness.fileno()).st_nlink == 1

    node.kill()
    node.runtime_directory = tmp_path / "other"
    node.start()
    cluster.wait_until_healthy()
    assert not witness_path.exists()


def test_node_stops_when_its_data_directory_is_deleted(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster.nodes[0]
    # The rename keeps the node from creating files during the removal.
    shutil.rmtree(node.data_directory.rename(tmp_path / "deleted"))
    assert str(node.data_directory) in node.wait_for_failure().splitlines()[-1]


def test_node_does_not_start_without_the_directory_of_a_thread(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(server_options=["--threads", 2])
    node = cluster.nodes[0]
    node.kill()
    thread_directory = node.data_directory / "thread-1"
    moved_directory = thread_directory.rename(tmp_path / "moved")
    node.start()
    assert f"{thread_directory}/identity is missing" in node.wait_for_failure().splitlines()[-1]
    assert not thread_directory.exists()

    moved_directory.rename(thread_directory)
    node.start()
    cluster.wait_until_healthy()


def test_second_process_is_refused_after_the_lock_file_is_deleted(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    (node.data_directory / "lock").unlink()
    command = [*node.command, "--listen", node.address, "--data-dir", node.data_directory,
               "--runtime-dir", node.runtime_directory]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    assert f"{node.data_directory} is locked by another process" in result.stderr


def test_failed_start_with_more_threads_allows_the_previous_count(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(http=True, server_options=["--threads", 1])
    node, other_node, _ = cluster.nodes
    node.kill()
    http_address, node.http_address = node.http_address, other_node.http_address
    node.command[-1] = 2
    node.start()
    assert "in use" in node.wait_for_failure().splitlines()[-1]

    node.http_address = http_address
    node.command[-1] = 1
    node.start()
    cluster.wait_until_healthy()


def test_node_on_an_overlay_file_system_is_reported(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster.add_node()
    node.kill()
    for name in ("lower", "upper", "work"):
        (tmp_path / name).mkdir()
    node.wrapper = [
        "unshare", "--map-root-user", "--mount", "sh", "-c",
        'mount -t overlay -o "lowerdir=$0/lower,upperdir=$0/upper,workdir=$0/work" overlay "$1" && '
        'shift && exec "$@"', str(tmp_path), str(node.data_directory)]
    node.data_directory.mkdir(exist_ok=True)
    node.start()
    wait_until(lambda: cluster.get_status()["nodes_without_volumes"] == [node.address],
               "status lists the node")
    assert "Restart it with a volume" in cluster.run_command("status").stdout


def test_second_replaced_disk_joins_after_the_command_that_status_names(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(server_options=["--threads", 2])
    cluster.run_command("put", "key", "value")
    for node in cluster.nodes[:2]:
        cluster.wait_until_healthy()
        node.kill()
        node.wipe_disk()
        node.start()
    wait_until(lambda: len(cluster.get_status()["unconfirmed_nodes"]) == 2, "status lists both")
    cluster.confirm_replaced_disks()
    cluster.wait_until_healthy()
    assert cluster.get_status()["unconfirmed_nodes"] == []
    assert cluster.run_command("get", "key").stdout.strip() == "value"


def test_lost_thread_directory_is_given_up_by_rebuilding_the_inventory(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(server_options=["--threads", 2])
    cluster.run_command("put", "key", "value")
    node = cluster.nodes[0]
    node.kill()
    shutil.rmtree(node.data_directory / "thread-1")
    (node.data_directory / "inventory").write_bytes(b"")
    (node.data_directory / "rebuild-inventory").touch()
    node.start()
    cluster.wait_until_healthy()
    assert cluster.run_command("get", "key").stdout.strip() == "value"


def test_rebuild_confirmation_need_not_be_writable(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.kill()
    (node.data_directory / "inventory").write_bytes(b"")
    confirmation_path = node.data_directory / "rebuild-inventory"
    confirmation_path.touch(mode=0o444)
    if os.geteuid() == 0:
        node.wrapper = [*node.wrapper, "setpriv", "--bounding-set=-dac_override"]
    node.start()
    cluster.wait_until_healthy()
    assert not confirmation_path.exists()
