"""Backup chains with missing files and reverted disks."""

import shutil

import pytest

from record_files import import_records, scan_records
from test_backup_chains import erase_all, list_points, lose_backed_up_records, make_route_records


@pytest.mark.parametrize("first_options, pattern", [
    (["--incremental"], "parts/00000001-*/*"), ([], "part-*")])
def test_increment_after_a_missing_part_is_full(cluster, tmp_path, first_options, pattern):
    target = tmp_path / "chain"
    records = make_route_records("a")
    import_records(cluster, records)
    cluster.run_command("backup", target, "--part-size", "64KiB", *first_options)
    assert "incremental" in cluster.run_command("backup", target, "--incremental").stdout
    part_path = max(target.glob(pattern))
    part_path.unlink()
    result = cluster.run_command("backup", target, "--incremental")
    assert f"{part_path} is missing" in result.stderr
    erase_all(cluster)
    cluster.run_command("restore", target)
    assert scan_records(cluster) == records


def revert_all_disks_after_a_backup(cluster, target, tmp_path):
    """Copies the data directories, extends the chain `target`, and restarts on the copies."""
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        shutil.copytree(node.data_directory, tmp_path / f"copy{node.index}")
        node.start()
    cluster.wait_until_healthy()
    cluster.run_command("backup", target, "--incremental")
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory)
        shutil.rmtree(node.runtime_directory)
        (tmp_path / f"copy{node.index}").rename(node.data_directory)
        node.start()
    cluster.wait_until_healthy()


def test_increment_after_all_disks_were_reverted_has_the_new_records(start_cluster, tmp_path):
    cluster = start_cluster()
    target = tmp_path / "chain"
    cluster.run_command("backup", target, "--incremental")
    revert_all_disks_after_a_backup(cluster, target, tmp_path)
    cluster.run_command("put", "R17/new", "value")
    cluster.run_command("changes")  # Another window advances the clock first.
    cluster.run_command("backup", target, "--incremental")
    cluster.run_command("backup", target)
    assert [int(point[3]) for point in list_points(target)] == [0, 0, 1, 1]


def test_increment_after_a_reversion_to_before_the_first_window(start_cluster, tmp_path):
    cluster = start_cluster()
    target = tmp_path / "chain"
    revert_all_disks_after_a_backup(cluster, target, tmp_path)
    cluster.run_command("put", "R17/new", "value")
    cluster.run_command("backup", target, "--incremental")
    cluster.run_command("backup", target)
    assert [int(point[3]) for point in list_points(target)] == [0, 1, 1]


def write_and_erase_keys_beside(cluster, records):
    """Fills the removal list of the bucket, so that a hull encloses `records`."""
    for index in range(100):
        key = f"{records[index % len(records)]['key']}/{index}"
        cluster.run_command("put", key, "value")
        cluster.run_command("erase", key)


@pytest.mark.parametrize("has_run_after_loss", [True, False])
def test_many_erasures_leave_the_lost_records_in_the_chain(start_cluster, tmp_path,
                                                           has_run_after_loss):
    target = tmp_path / "chain"
    cluster, records = lose_backed_up_records(start_cluster, target)
    lost_count = len(records) - len(scan_records(cluster))
    if has_run_after_loss:
        cluster.run_command("backup", target, "--incremental")
    write_and_erase_keys_beside(cluster, records[-3:])
    cluster.run_command("backup", target, "--incremental")
    warning = cluster.run_command("restore", target).stderr
    assert f"keeps {lost_count} records" in warning and f'to "{records[-1]["key"]}"' in warning
    assert scan_records(cluster) == records


def test_erased_records_stay_erased_beside_lost_ones(start_cluster, tmp_path):
    target = tmp_path / "chain"
    cluster, records = lose_backed_up_records(start_cluster, target)
    for record in records[-4], records[-2]:
        cluster.run_command("put", record["key"], "rewritten")
    cluster.run_command("backup", target, "--incremental")
    for record in records[-4], records[-2]:
        cluster.run_command("erase", record["key"])
    write_and_erase_keys_beside(cluster, records[-4:])
    cluster.run_command("erase-range", "--from", records[-1]["key"], "--to", "z")
    cluster.run_command("backup", target, "--incremental")
    cluster.run_command("restore", target)
    assert scan_records(cluster) == records[:-4] + [records[-3]]
