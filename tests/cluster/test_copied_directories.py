"""Nodes that return with an old data directory, and with the witness that matches it."""

import mmap
import shutil
from dataclasses import replace

import psutil
import pytest

from harness import Cluster, Node, get_binary_path, wait_until
from previous_release import get_previous_binary_path, use_binary


def start_copy(cluster: Cluster) -> Node:
    """Replaces the first node by a copy without its witness, and returns the stopped original."""
    original = cluster.nodes[0]
    original.kill()
    copy = replace(original, data_directory=cluster.directory / "copy",
                   command=list(original.command))
    # The copy would delete a witness that it can see, so this stands for another machine.
    original.runtime_directory.rename(original.runtime_directory.with_name("original"))
    shutil.copytree(original.data_directory, copy.data_directory)
    cluster.nodes[0] = copy
    copy.start()
    cluster.wait_until_healthy()
    return original


def require_original_loses_no_write(cluster: Cluster, original: Node) -> None:
    copy, current_node, lagging_node = cluster.nodes
    lagging_node.kill()
    cluster.run_command("put", "key", "new")
    copy.kill()
    current_node.kill()
    copy.delete_witness()
    original.runtime_directory.with_name("original").rename(original.runtime_directory)
    cluster.nodes[0] = original
    original.start()
    lagging_node.start()
    result = cluster.run_command("get", "key", "--timeout", "8s", check=False)
    assert (result.returncode, result.stdout) == (3, "")

    current_node.start()
    cluster.wait_until_healthy()
    assert "has seen another run of this node" in original.log_path.read_text()
    current_node.kill()
    assert cluster.run_command("get", "key").stdout.strip() == "new"


def test_original_loses_no_write_of_its_copy(cluster):
    cluster.run_command("put", "key", "old")
    require_original_loses_no_write(cluster, start_copy(cluster))


def test_original_loses_no_write_of_a_copy_from_before_the_upgrade(start_cluster):
    old = start_cluster(binary_path=get_previous_binary_path())
    old.run_command("put", "key", "old")
    original = start_copy(old)
    for node in [original, *old.nodes]:
        node.command[0] = get_binary_path()
    for node in old.nodes:
        node.restart()
    new = use_binary(old, get_binary_path())
    new.wait_until_healthy()
    new.run_command("upgrade", "finalize")
    new.wait_until_healthy()
    require_original_loses_no_write(new, original)


def test_copy_cannot_share_the_witness_of_its_running_original(cluster):
    original, _, stopped_node = cluster.nodes
    copy = replace(original, data_directory=cluster.directory / "copy", process=None,
                   log_path=cluster.directory / "copy.log")
    original.kill()
    shutil.copytree(original.data_directory, copy.data_directory)
    original.start()
    stopped_node.kill()  # An unverified replica would need it.
    cluster.run_command("put", "key", "old")
    copy.start()
    error = copy.wait_for_failure()
    original.restart()
    cluster.run_command("put", "key", "new")
    assert "this node already runs on this machine" in error


@pytest.mark.parametrize("reboots_leader", [False, True])
def test_write_that_a_memory_snapshot_loses_is_reported_and_salvaged(start_cluster, tmp_path,
                                                                     reboots_leader):
    cluster = start_cluster(4)
    leader, reverted_node, lagging_node = cluster.find_replicas("key")
    # The leader keeps a quorum. A vote after the snapshot would be forgotten too, and the loss of
    # a write whose term is then used again is not reported.
    reverted_node.pause()
    process = psutil.Process(reverted_node.get_process().pid)
    wait_until(lambda: all(psutil.Process(thread.id).status() == psutil.STATUS_STOPPED
                           for thread in process.threads()), "all threads have stopped")
    shutil.copytree(reverted_node.data_directory, tmp_path / "snapshot")
    [witness_path] = reverted_node.runtime_directory.glob("*.witness")
    witness_bytes = witness_path.read_bytes()
    reverted_node.resume()
    lagging_node.kill()
    cluster.run_command("insert", "key", "value")
    if reboots_leader:
        cluster.run_command("put", "key", "value")  # Its log record stores the earlier commit.
        leader.kill()
        leader.delete_witness()
    else:
        leader.pause()

    reverted_node.kill()
    reverted_node.wipe_disk()
    (tmp_path / "snapshot").rename(reverted_node.data_directory)
    # Like a memory snapshot, a store to a populated mapping leaves the ctime as it is.
    with witness_path.open("r+b") as file, \
            mmap.mmap(file.fileno(), 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE) as mapping:
        mapping[:] = witness_bytes
    reverted_node.start()
    lagging_node.start()
    wait_until(lambda: cluster.run_command("get", "key", check=False).returncode == 1,
               "the other two replicas serve without the write")
    if reboots_leader:
        leader.start()
    else:
        leader.resume()
    wait_until(lambda: any(problem["kind"] == "diverged_copy"
                           for problem in cluster.get_status()["problems"]),
               "status reports the retained copy")

    cluster.run_command("salvage", leader.data_directory, "--output", tmp_path / "salvaged")
    for backup_path in (tmp_path / "salvaged").glob("*diverged*"):
        cluster.run_command("restore", backup_path)
    assert cluster.run_command("get", "key").stdout.strip() == "value"


def test_upgrade_and_rollback_keep_replicas_verified(start_cluster):
    cluster = start_cluster(binary_path=get_previous_binary_path())
    node, _, stopped_node = cluster.nodes
    stopped_node.kill()  # An unverified replica would need it.
    for binary_path in [get_binary_path(), get_previous_binary_path()] * 2:
        node.command[0] = binary_path
        node.restart()
        cluster.run_command("put", "key", binary_path)
