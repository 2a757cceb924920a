"""The same block is damaged on every replica, so that no peer can repair another."""

import pytest

from harness import wait_until
from record_files import import_records, make_records, scan_records


def list_segment_files(node):
    return sorted(node.data_directory.glob("groups/*/state-*/*.seg"))


@pytest.fixture
def stored_cluster(start_cluster):
    """A cluster whose records are in checkpointed segment files, and those records."""
    cluster = start_cluster(http=True)
    records = make_records("R1/", 20_000)
    import_records(cluster, records)

    def is_checkpointed(node):
        return any(path.stat().st_size > 500_000 and
                   int(path.stem, 16).to_bytes(8, "little")
                   in (path.parents[1] / "checkpoint").read_bytes()
                   for path in list_segment_files(node))

    wait_until(lambda: all(map(is_checkpointed, cluster.nodes)),
               "every node has checkpointed the records", timeout_seconds=120)
    return cluster, records


def invert_first_bytes(cluster, divisor):
    """Inverts the first 1/`divisor` of each node's largest segment file, in place."""
    for node in cluster.nodes:
        largest_path = max(list_segment_files(node), key=lambda path: path.stat().st_size)
        with largest_path.open("r+b") as file:
            content = file.read()
            file.seek(0)
            file.write(bytes(byte ^ 0xFF for byte in content[:len(content) // divisor]))


def test_running_nodes_rebuild_a_block_that_all_have_lost(stored_cluster):
    cluster, records = stored_cluster
    invert_first_bytes(cluster, divisor=66)
    wait_until(lambda: cluster.run_command("get", records[0]["key"], check=False).returncode == 0,
               "the first key is readable")
    assert scan_records(cluster, "--timeout", "60s") == records
    wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0,
               "the replicas agree", timeout_seconds=120)
    cluster.wait_until_healthy()
    assert cluster.sum_metrics()["rpstore_segment_rebuilds_total"] >= 1
    assert cluster.sum_metrics()["rpstore_storage_without_parity_bytes"] == 0


def test_insert_into_a_block_beyond_the_parity_blocks_no_other_write(stored_cluster):
    cluster, records = stored_cluster
    invert_first_bytes(cluster, divisor=10)
    result = cluster.run_command("insert", records[0]["key"], "other", "--timeout", "15s",
                                 check=False)
    assert result.returncode != 0 and "unavailable" in result.stderr, result.stderr
    cluster.run_command("insert", "R2/new", "value", "--timeout", "30s")
    assert cluster.run_command("get", records[-1]["key"]).stdout.strip() == records[-1]["value"]
    assert cluster.sum_metrics()["rpstore_segment_rebuilds_total"] == 0

    erasure = ["erase-range", "--no-count", "--from", "R1/", "--to", records[5000]["key"]]
    assert cluster.run_command(*erasure, "--dry-run", check=False).returncode == 2
    cluster.run_command(*erasure)
    import_records(cluster, records[:5000])
    assert scan_records(cluster, "--to", "R2/") == records
