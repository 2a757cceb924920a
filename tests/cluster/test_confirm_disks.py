"""`node confirm-disks` after a power loss, from which one machine does not return."""

import contextlib
import json
import shutil
import time
from collections.abc import Callable

from harness import Cluster, Node, wait_until


def cut_power(cluster: Cluster) -> None:
    for node in cluster.get_started_nodes():
        node.kill()
    for node in cluster.nodes:
        with contextlib.suppress(FileNotFoundError):  # It has been off since the last power loss.
            node.delete_witness()


def start_all_but(cluster: Cluster, absent: Node) -> None:
    for node in cluster.nodes:
        if node is not absent:
            node.start()
    expected = f'"nodes_up":{len(cluster.nodes) - 1}'
    wait_until(lambda: expected in cluster.run_command("status", "--json", check=False).stdout,
               "all other nodes run")


def test_groups_resume_unless_a_disk_is_an_old_copy(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    cluster.run_command("put", "key", "old")
    absent, restored, lagging = cluster.find_replicas("key")
    cut_power(cluster)
    old_directory = shutil.copytree(restored.data_directory, cluster.directory / "old")
    start_all_but(cluster, absent)

    wait_until(lambda: "rpstore node confirm-disks" in cluster.run_command("status").stdout,
               "status names the command")
    result = json.loads(cluster.run_command("node", "confirm-disks", "--json").stdout)
    assert result["restored_groups"] and not result["waiting_groups"]
    assert cluster.run_command("get", "key").stdout == "old\n"
    assert "0 restored, 0 waiting" in cluster.run_command("node", "confirm-disks").stdout
    absent.start()
    cluster.wait_until_healthy()
    assert not cluster.get_status()["retained_copies"]

    lagging.kill()
    cluster.run_command("put", "key", "new")
    time.sleep(7)  # The fourth node saves the log position of `restored`.
    cut_power(cluster)
    restored.wipe_disk()
    old_directory.rename(restored.data_directory)
    start_all_but(cluster, absent)

    refusal = cluster.run_command("node", "confirm-disks", check=False)
    assert refusal.returncode == 3 and f"{restored.address} may have lost writes" in refusal.stdout
    assert cluster.run_command("get", "key", "--timeout", "1s", check=False).returncode == 3
    absent.start()
    assert cluster.run_command("get", "key", "--timeout", "30s").stdout == "new\n"


def test_replicas_converge_if_a_disk_predates_an_earlier_confirmation(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    restored, first_absent, second_absent = cluster.nodes

    def confirm_and_write(absent: Node, key: str) -> None:
        start_all_but(cluster, absent)
        cluster.run_command("node", "confirm-disks")
        for index in range(5):
            cluster.run_command("put", f"{key}{index}", "value")

    cluster.wait_until_healthy()
    cut_power(cluster)
    old_directory = shutil.copytree(restored.data_directory, cluster.directory / "old")
    confirm_and_write(first_absent, "earlier")
    cut_power(cluster)
    restored.wipe_disk()
    old_directory.rename(restored.data_directory)
    confirm_and_write(second_absent, "later")  # No running node has seen the first confirmation.

    second_absent.start()
    wait_until(lambda: cluster.get_status()["retained_copies"], "the late node retains its writes")
    cluster.wait_until_healthy()
    cluster.run_command("verify")
    assert cluster.run_command("get", "later0").stdout == "value\n"


def test_replica_that_has_caught_up_after_a_rollback_is_eligible(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    absent, restored, other = cluster.find_replicas("key")
    [observer] = set(cluster.nodes) - {absent, restored, other}
    restored.kill()
    old_directory = shutil.copytree(restored.data_directory, cluster.directory / "old")
    restored.start()
    cluster.wait_until_healthy()
    cluster.run_command("put", "key", "value")
    time.sleep(7)  # The observer saves the log position of `restored`.
    observer.kill()
    restored.kill()
    restored.delete_witness()
    restored.wipe_disk()
    old_directory.rename(restored.data_directory)
    restored.start()

    def write_without_other() -> bool:
        other.pause()
        result = cluster.run_command("put", "key", "new", "--timeout", "3s", check=False)
        other.resume()
        time.sleep(1)  # `restored` needs both other members to catch up.
        return result.returncode == 0

    wait_until(write_without_other, "the restored replica counts in a quorum")

    cut_power(cluster)
    start_all_but(cluster, absent)
    cluster.run_command("node", "confirm-disks", check=False)
    assert cluster.run_command("get", "key").stdout == "new\n"
