"""A copy of a node's data directory runs for a while, and then the original returns."""

import shutil
from dataclasses import replace

from harness import Cluster, Node, get_binary_path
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


def test_upgrade_and_rollback_keep_replicas_verified(start_cluster):
    cluster = start_cluster(binary_path=get_previous_binary_path())
    node, _, stopped_node = cluster.nodes
    stopped_node.kill()  # An unverified replica would need it.
    for binary_path in [get_binary_path(), get_previous_binary_path()] * 2:
        node.command[0] = binary_path
        node.restart()
        cluster.run_command("put", "key", binary_path)
