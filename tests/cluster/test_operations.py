"""The procedures of docs/guide/operations.md, on real processes."""

import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, wait_until
from record_files import import_records, make_records

SCATTER_OPTIONS = ["--bucket-capacity", "64KiB", "--placement", "scatter"]


def test_rolling_restart_and_removal_fail_no_request(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4, init_options=SCATTER_OPTIONS)
    preload = cluster.start_bench("--preload", 5000, "--duration", "0s")
    preload.wait_for_report()
    load = cluster.start_bench("--resume", preload.report_path, "--warmup", "0s", "--read-back",
                               "--duration", "20s", "--insert-rate", 300, "--scan-rate", 30)
    for node in cluster.nodes:
        cluster.run_command("node", "safe-to-stop", node.address, "--timeout", "2m")
        node.stop()
        node.start()
    cluster.wait_until_healthy()
    cluster.run_command("node", "remove", cluster.nodes[0].address)
    cluster.nodes[0].stop()

    measurements = load.wait_for_report()["measurements"]
    assert measurements["error_examples"] == {}
    assert measurements["counters"]["acknowledged_inserts"] > 0
    assert cluster.get_status()["nodes_down"] == 0
    cluster.run_command("verify")


def test_lost_quorum_is_recovered_only_on_request(cluster: Cluster) -> None:
    cluster.run_command("put", "key", "value")
    cluster.run_command("verify")  # All three replicas now have the record.
    addresses = [node.address for node in cluster.nodes[:2]]
    for node in cluster.nodes[:2]:
        node.kill()
    for node in cluster.nodes[:2]:
        node.wipe_disk()
        node.start()
    assert cluster.run_command("get", "key", check=False).returncode == 3
    assert '["", end) waits for node' in cluster.run_command("status").stdout

    refusal = cluster.run_command("node", "remove", "--dead", *addresses, check=False)
    assert refusal.returncode == 2 and "--accept-data-loss" in refusal.stderr
    removal = cluster.run_command("node", "remove", "--dead", "--accept-data-loss", *addresses,
                                  *cluster.make_power_off_options())
    # The ranges are printed before the recovery begins, in case the command is interrupted.
    assert '["", end)' in removal.stdout.partition("declared dead;")[0]
    cluster.wait_until_healthy()
    assert cluster.run_command("get", "key").stdout.strip() == "value"


def test_nodes_removed_as_dead_exit_on_restart(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(5)
    cluster.run_command("put", "key", "old")
    cluster.run_command("verify")
    removed_nodes = cluster.find_replicas("key")[:2]
    for node in removed_nodes:
        node.kill()
    cluster.run_command("node", "remove", "--dead", "--accept-data-loss",
                        *(node.address for node in removed_nodes),
                        *cluster.make_power_off_options(removed_nodes))
    cluster.wait_until_healthy()
    cluster.run_command("put", "key", "new")

    for node in removed_nodes:
        node.start()
    for node in removed_nodes:
        process, node.process = node.process, None
        wait_until(lambda: not process.is_running(), "the removed node exits")
        assert "was removed with --dead" in node.log_path.read_text()
    assert cluster.run_command("get", "key").stdout.strip() == "new"


def test_two_of_three_resume_after_all_were_killed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    cluster.run_command("put", "key", "value")
    cluster.wait_until_healthy()
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes[:2]:
        node.start()
    assert cluster.run_command("get", "key", "--timeout", "60s").stdout.strip() == "value"


def test_bucket_listing_escapes_binary_keys(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(init_options=["--bucket-capacity", "4KiB"])
    for index in range(10):
        cluster.run_command("put", f"\udcff\x1b{index}", "v" * 1000)
    assert "\\xff\\x1b" in cluster.run_command("buckets").stdout
    buckets = json.loads(cluster.run_command("buckets", "--json").stdout)
    assert buckets[0]["high_base64"] == buckets[1]["low_base64"]
    assert (buckets[0]["low"], buckets[-1]["high"]) == ("", None)


def test_bucket_listing_tiles_the_key_space_or_fails(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(6, init_options=["--bucket-capacity", "4KiB", "--placement", "scatter"])

    def list_buckets() -> int:
        result = cluster.run_command("buckets", "--json", check=False)
        buckets = json.loads(result.stdout)
        if result.returncode != 0:
            assert result.returncode == 3 and "the listing is incomplete" in result.stderr
        elif not any(bucket["slots"] for bucket in buckets):
            assert ["", *(bucket["high"] for bucket in buckets)] == [
                *(bucket["low"] for bucket in buckets), None]
        return result.returncode

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(import_records, cluster, make_records("key", 4000, 200))
        for _ in range(50):
            list_buckets()
        writer.result()
    wait_until(lambda: list_buckets() == 0, "no range moves")
    replicas = cluster.find_replicas("key")
    for node in sorted(cluster.nodes, key=lambda node: node in replicas)[1:]:
        node.kill()
    assert list_buckets() == 3


def test_repair_prints_a_change_before_making_it(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(6)
    cluster.run_command("put", "key", "value")
    cluster.wait_until_healthy()
    lost_nodes = cluster.find_replicas("key")
    for node in lost_nodes:
        node.kill()
    cluster.run_command("node", "remove", "--dead", "--accept-data-loss",
                        *(node.address for node in lost_nodes),
                        *cluster.make_power_off_options(lost_nodes))
    diagnostics: list[str] = []

    def run_repair() -> bool:
        result = cluster.run_command("repair", "--accept-data-loss", check=False)
        diagnostics.extend(result.stderr.splitlines())
        return result.returncode == 0

    wait_until(run_repair, "repair succeeds")
    is_listed = any(line.startswith("planned:") and "created an empty bucket" in line
                    for line in diagnostics)
    # The record survives if the balancer moved a replica just before the nodes were killed.
    is_lost = cluster.run_command("get", "key", check=False).stdout.strip() != "value"
    assert is_listed == is_lost
    cluster.run_command("put", "key", "new")
