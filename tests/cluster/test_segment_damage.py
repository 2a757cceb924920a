"""The same block is damaged on every replica, so that no peer can repair another."""

import re
import shlex

import pytest

from harness import wait_until
from record_files import import_records, make_records, scan_records


def list_segment_files(node):
    return sorted(node.data_directory.glob("groups/*/state-*/*.seg"))


def import_and_checkpoint(cluster, records):
    import_records(cluster, records)

    def is_checkpointed(node):
        return any(path.stat().st_size > 500_000 and
                   int(path.stem, 16).to_bytes(8, "little")
                   in (path.parents[1] / "checkpoint").read_bytes()
                   for path in list_segment_files(node))

    wait_until(lambda: all(map(is_checkpointed, cluster.nodes)),
               "every node has checkpointed the records", timeout_seconds=120)


@pytest.fixture
def stored_cluster(start_cluster):
    """A cluster whose records are in checkpointed segment files, and those records."""
    cluster = start_cluster(http=True)
    records = make_records("R1/", 20_000)
    import_and_checkpoint(cluster, records)
    return cluster, records


def invert_bytes(node, begin_fraction, end_fraction):
    """Inverts a part of the node's largest segment file, in place."""
    largest_path = max(list_segment_files(node), key=lambda path: path.stat().st_size)
    with largest_path.open("r+b") as file:
        content = file.read()
        begin, end = int(len(content) * begin_fraction), int(len(content) * end_fraction)
        file.seek(begin)
        file.write(bytes(byte ^ 0xFF for byte in content[begin:end]))


def invert_first_bytes(cluster, divisor):
    for node in cluster.nodes:
        invert_bytes(node, 0, 1 / divisor)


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


def test_files_that_all_nodes_have_deleted_are_written_again(start_cluster):
    cluster = start_cluster(http=True)
    records = make_records("R1/", 2000)
    import_records(cluster, records)
    cluster.run_command("compact", "--all")
    cluster.run_command("verify")
    for node in cluster.nodes:
        for path in list_segment_files(node):
            path.unlink(missing_ok=True)
    cluster.run_command("verify", check=False)  # It fails unless the scrubber was faster.
    assert cluster.sum_metrics()["rpstore_replica_corruptions_total"] >= 3
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    assert scan_records(cluster, "--timeout", "30s") == records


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


def test_runbook_recovers_every_record_that_some_replica_can_read(start_cluster, tmp_path):
    cluster = start_cluster()
    records = make_records("Zürich/", 20_000)
    import_and_checkpoint(cluster, records)
    for node in cluster.nodes:
        invert_bytes(node, 0.2 * node.index, 0.2 * node.index + 0.25)

    region_options = set()
    for node in cluster.nodes:
        node.stop()
        result = cluster.run_command("salvage", node.data_directory,
                                     "--output", tmp_path / f"salvage{node.index}", check=False)
        node.start()
        assert result.returncode == 3, result
        region_options.update(re.findall(r"UNREADABLE \[.*\n    (.*)", result.stdout))
    assert region_options
    for options in map(shlex.split, sorted(region_options)):
        cluster.run_command("erase-range", "--no-count", *options, "--timeout", "60s")
        for directory in tmp_path.glob("salvage*/*-live"):
            cluster.run_command("restore", directory, *options, "--timeout", "60s")

    for node in cluster.nodes:  # Any two replicas must have every record.
        node.stop()
        assert scan_records(cluster, "--timeout", "60s") == records
        node.start()


def test_slot_mask_limits_an_erasure_and_a_restore(cluster, tmp_path):
    records = make_records("R1/", 1000)
    import_records(cluster, records)
    cluster.run_command("backup", tmp_path / "backup")
    bounds = ["--from-base64", "AA==", "--to", "R2/"]

    cluster.run_command("erase-range", "--no-count", *bounds, "--slot-mask", "00000000ffffffff")
    kept_records = scan_records(cluster)
    assert 400 < len(kept_records) < 600
    cluster.run_command("erase-range", "--no-count", *bounds, "--slot-mask", "ffffffff00000000")
    assert scan_records(cluster) == []
    cluster.run_command("restore", tmp_path / "backup", *bounds, "--slot-mask", "ffffffff00000000")
    assert scan_records(cluster) == kept_records

    result = cluster.run_command("erase-range", "--no-count", *bounds, "--group", "1", check=False)
    assert result.returncode == 2 and "has no group" in result.stderr, result
    for arguments in (["erase-range", *bounds, "--slot-mask", "ff"],
                      ["erase-range", "--no-count", *bounds, "--slot-mask", "0"],
                      ["erase-range", "--no-count", *bounds, "--slot-mask", "0-15"],
                      ["erase-range", "--no-count", "--route", "R1", "--since", "2020-01-01",
                       "--slot-mask", "ff"],
                      ["erase-range", "--from-base64", " ", "--to", "R2/"],
                      ["restore", tmp_path / "backup", "--base", tmp_path / "backup",
                       "--slot-mask", "ff"]):
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == 2 and re.search("--slot-mask|-base64", result.stderr), result
    assert scan_records(cluster) == kept_records
