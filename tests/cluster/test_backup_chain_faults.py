"""Backup chains with missing files and reverted disks."""

import fcntl
import shutil
from datetime import datetime, timezone

import pytest

from harness import run_rpstore, wait_until
from previous_release import get_previous_binary_path, use_binary
from record_files import import_records, scan_records
from test_backup_chains import erase_all, list_points, lose_backed_up_records, make_route_records


@pytest.mark.parametrize("first_options, pattern", [
    (["--incremental"], "parts/00000001-*/*"), ([], "part-0*")])
def test_increment_after_a_missing_part_is_full(cluster, tmp_path, first_options, pattern):
    target = tmp_path / "chain"
    records = make_route_records("a")
    import_records(cluster, records)
    cluster.run_command("backup", target, "--part-size", "64KiB", *first_options)
    assert "incremental" in cluster.run_command("backup", target, "--incremental").stdout
    part_path = max(target.glob(pattern))
    part_path.unlink()
    assert [point[5] for point in list_points(target)] == ["damaged", "damaged"]
    result = cluster.run_command("backup", target, "--incremental")
    assert f"{part_path} is missing" in result.stderr
    erase_all(cluster)
    cluster.run_command("restore", target)
    assert scan_records(cluster) == records


def test_root_of_a_chain_is_no_plain_backup(cluster, tmp_path):
    target, copy = tmp_path / "chain", tmp_path / "copy"
    cluster.run_command("backup", target)
    cluster.run_command("backup", target, "--incremental")
    shutil.copytree(target, copy, ignore=shutil.ignore_patterns("runs", "parts"))
    previous = use_binary(cluster, get_previous_binary_path())
    for client in cluster, previous:
        assert "point 2" in client.run_command("restore", target, "--verify-only").stdout
        assert client.run_command("restore", copy, "--verify-only", check=False).returncode == 2
    assert "subdirectories" in run_rpstore("list-backups", copy).stderr


def test_newer_plain_backup_beside_a_chain_is_not_ignored(cluster, tmp_path):
    target = tmp_path / "chain"
    cluster.run_command("backup", target, "--incremental")
    cluster.run_command("backup", tmp_path / "plain")
    shutil.copytree(tmp_path / "plain", target, dirs_exist_ok=True)
    result = run_rpstore("restore", target, "--verify-only")
    assert result.returncode == 2 and "newer than point 1" in result.stderr
    assert "no point of its chain" in run_rpstore("list-backups", target).stderr
    cluster.run_command("restore", target, "--as-of", list_points(target)[0][1])
    cluster.run_command("backup", target, "--incremental")
    assert "no point of its chain" in cluster.run_command("restore", target).stderr


def test_chain_does_not_begin_during_a_plain_backup(cluster, tmp_path):
    with open(tmp_path / "backup.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        result = cluster.run_command("backup", tmp_path, "--incremental", check=False)
    assert result.returncode == 3 and not list(tmp_path.glob("runs/*"))


def test_sharded_restore_of_only_expired_records_fails(cluster, tmp_path):
    import_records(cluster, make_route_records("2020-01-01T00:00:00.000000Z/", 1))
    cluster.run_command("backup", tmp_path / "chain", "--incremental")
    expire_old_records(cluster, 0)
    result = cluster.run_command("restore", tmp_path / "chain", "--shard", "0/2", check=False)
    assert result.returncode == 2 and "every record" in result.stderr


def expire_old_records(cluster, remaining_count):
    cluster.run_command("config", "set", "retention", "1d", "--accept-data-loss")
    wait_until(lambda: len(scan_records(cluster)) == remaining_count, "the expiry")


@pytest.mark.parametrize("is_corrected_first", [False, True])
def test_many_erasures_leave_the_expired_records_in_the_chain(cluster, tmp_path,
                                                              is_corrected_first):
    target = tmp_path / "chain"
    changes = ["changes", "--cursor-file", tmp_path / "cursor"]
    old = make_route_records("2020-01-01T00:00:00.000000Z/", 2)
    recent = make_route_records(f"{datetime.now(timezone.utc):%Y-%m-%dT%H:%M:%S.%fZ}/", 6)
    import_records(cluster, old + recent)
    cluster.run_command("backup", target, "--incremental")
    cluster.run_command(*changes)
    expire_old_records(cluster, len(recent))
    if is_corrected_first:
        cluster.run_command("config", "set", "retention", "none")
    for record in recent[1:]:
        cluster.run_command("erase", record["key"])
    cluster.run_command("backup", target, "--incremental")
    assert '{"lost":' in cluster.run_command(*changes).stdout
    if not is_corrected_first:
        assert f"Skipped {len(old)} records" in cluster.run_command("restore", target).stdout
        cluster.run_command("config", "set", "retention", "none")
    wait_until(lambda: not cluster.run_command("put", old[0]["key"], old[0]["value"],
                                               check=False).returncode, "the cutoff has returned")
    assert cluster.run_command("restore", target, check=False).returncode == 1
    cluster.run_command("restore", target, "--lost-records", "restore")
    assert scan_records(cluster) == sorted(old + recent[:1], key=lambda record: record["key"])


def revert_all_disks_after_a_backup(cluster, target, tmp_path, reverted_puts=()):
    """Copies the data directories, extends the chain `target`, and restarts on the copies."""
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        shutil.copytree(node.data_directory, tmp_path / f"copy{node.index}")
        node.start()
    cluster.wait_until_healthy()
    for key, value in reverted_puts:
        cluster.run_command(*(["erase", key] if value is None else ["put", key, value]))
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


def test_full_run_after_a_reversion_is_marked(cluster, tmp_path):
    target = tmp_path / "chain"
    cluster.run_command("put", "R17/kept", "value")
    revert_all_disks_after_a_backup(cluster, target, tmp_path, [("R17/lost", "value")])
    assert "only the earlier points" in cluster.run_command("backup", target).stderr
    cluster.run_command("backup", target)
    assert [(point[3], "lost" in point[5]) for point in list_points(target)] == [
        ("2", False), ("1", True), ("1", False)]


@pytest.mark.parametrize("has_clock", [False, True])
def test_chain_keeps_the_writes_that_a_reversion_lost(cluster, tmp_path, has_clock):
    target = tmp_path / "chain"
    for key in "R1/overwritten", "R1/rewritten", "R1/unchanged":
        cluster.run_command("put", key, "old")
    if has_clock:
        cluster.run_command("backup", target, "--incremental")
    lost = {"R1/added": "lost", "R1/overwritten": "lost", "R1/rewritten": "lost"}
    revert_all_disks_after_a_backup(cluster, target, tmp_path, lost.items())
    cluster.run_command("changes")  # Starts the clock, so that the next write has a time.
    cluster.run_command("put", "R1/rewritten", "new")
    state = scan_records(cluster)
    cluster.run_command("backup", target, "--incremental")
    assert "lost intervals" in list_points(target)[-1][5]
    write_and_erase_keys_beside(cluster, state)
    cluster.run_command("backup", target, "--incremental")

    erase_all(cluster)
    result = cluster.run_command("restore", target, check=False)
    assert result.returncode == 1 and "keeps 2 records" in result.stderr
    assert scan_records(cluster) == state[1:]
    cluster.run_command("restore", target, "--lost-records", "skip")
    assert scan_records(cluster) == state
    cluster.run_command("restore", target, "--lost-records", "restore", "--overwrite")
    assert {record["key"]: record["value"] for record in scan_records(cluster)} == lost | {
        "R1/rewritten": "new", "R1/unchanged": "old"}


def test_chain_keeps_an_erasure_that_a_reversion_lost(cluster, tmp_path):
    target = tmp_path / "chain"
    cluster.run_command("put", "R1/erased", "old")
    cluster.run_command("backup", target, "--incremental")
    revert_all_disks_after_a_backup(cluster, target, tmp_path, [("R1/erased", None)])
    state = scan_records(cluster)
    for _ in range(2):
        cluster.run_command("backup", target, "--incremental")
        write_and_erase_keys_beside(cluster, [{"key": "R1/a"}, {"key": "R1/z"}])
    erase_all(cluster)
    assert cluster.run_command("restore", target, check=False).returncode == 1
    cluster.run_command("restore", target, "--lost-records", "restore")
    assert scan_records(cluster) == []
    cluster.run_command("restore", target, "--lost-records", "skip")
    assert scan_records(cluster) == state != []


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
    result = cluster.run_command("restore", target, check=False)
    assert result.returncode == 1 and f"keeps {lost_count} records" in result.stderr
    assert f'to "{records[-1]["key"]}"' in result.stderr
    cluster.run_command("restore", target, "--lost-records", "skip")
    assert len(scan_records(cluster)) == len(records) - lost_count
    cluster.run_command("restore", target, "--lost-records", "restore")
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
    cluster.run_command("restore", target, "--lost-records", "restore")
    assert scan_records(cluster) == records[:-4] + [records[-3]]


def test_run_fails_at_its_first_timeout(cluster, tmp_path):
    for node in cluster.nodes[1:]:
        node.kill()
    result = cluster.run_command("backup", tmp_path, "--incremental", "--timeout", "1s",
                                 check=False)
    assert result.returncode == 3 and result.stderr.count("unavailable") == 1
