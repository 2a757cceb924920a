"""The backup and restore commands, against real nodes."""

import base64
import os
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, get_binary_path, run_rpstore, wait_until
from record_files import Records, import_records, make_records, scan_records


def create_backup(cluster: Cluster, directory: Path) -> tuple[Records, list[Path]]:
    records = make_records("backup/", 5000)
    import_records(cluster, records)
    cluster.run_command("backup", directory, "--part-size", "64KiB")
    parts = sorted(directory.glob("*.rpbackup"))
    assert len(parts) > 5
    return records, parts


def has_socket(process_id: int) -> bool:
    return any(path.is_socket() for path in Path(f"/proc/{process_id}/fd").iterdir())


def test_backup_under_load_restores_into_a_larger_cluster(start_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    source = start_cluster(init_options=["--bucket-capacity", "64KiB", "--placement", "scatter"])
    load = source.start_bench("--preload", 2000, "--insert-rate", 500, "--scan-rate", 5,
                              "--warmup", "0s", "--duration", "3s")
    records, _ = create_backup(source, tmp_path / "backup")
    load.wait_for_report()

    target = start_cluster(4)
    target.run_command("restore", tmp_path / "backup")
    assert scan_records(target, "--prefix", "backup/") == records
    source_values = {record["key"]: record["value"] for record in scan_records(source)}
    assert all(source_values[record["key"]] == record["value"] for record in scan_records(target))


def test_interrupted_backup_and_restore_resume(cluster: Cluster, tmp_path: Path) -> None:
    directory = tmp_path / "backup"
    records, parts = create_backup(cluster, directory)
    assert cluster.run_command("backup", directory, check=False).returncode == 1
    for part in parts[3:]:
        part.unlink()
    assert "incomplete" in cluster.run_command("restore", directory, check=False).stderr
    assert "Resuming" in cluster.run_command("backup", directory).stderr
    assert "5000 records" in cluster.run_command("restore", directory, "--verify-only").stdout

    cluster.run_command("erase-range", "--from", "\x01", "--to", "z")
    cluster.run_command("restore", directory, "--from-part", 3)
    restored = scan_records(cluster)
    assert 0 < len(restored) < len(records) and restored == records[-len(restored):]
    cluster.run_command("restore", directory)
    assert scan_records(cluster) == records


def test_files_that_copying_adds_are_no_parts(cluster: Cluster, tmp_path: Path) -> None:
    directory = tmp_path / "backup"
    _, parts = create_backup(cluster, directory)
    for name in f"._{parts[0].name}", f"{parts[0].stem} (1).rpbackup":
        (directory / name).write_bytes(b"metadata")
    assert "5000 records" in cluster.run_command("restore", directory, "--verify-only").stdout
    parts[1].unlink()
    result = cluster.run_command("restore", directory, "--verify-only", check=False)
    assert result.returncode == 2 and parts[1].name in result.stderr


def test_backup_of_another_cluster_is_not_resumed(cluster: Cluster, shared_cluster: Cluster,
                                                  tmp_path: Path) -> None:
    directory = tmp_path / "backup"
    _, parts = create_backup(cluster, directory)
    parts.pop().unlink()
    result = shared_cluster.run_command("backup", directory, check=False)
    assert result.returncode == 2 and cluster.get_status()["cluster_id"] in result.stderr
    assert sorted(directory.glob("*.rpbackup")) == parts


def test_part_size_beyond_the_limit_is_refused(shared_cluster: Cluster, tmp_path: Path) -> None:
    result = shared_cluster.run_command("backup", tmp_path / "backup", "--part-size", "4GiB",
                                        check=False)
    assert result.returncode == 2 and "1GiB" in result.stderr


def test_backup_is_read_without_write_access(shared_cluster: Cluster, tmp_path: Path) -> None:
    _, parts = create_backup(shared_cluster, tmp_path / "backup")
    for part in parts:
        part.chmod(0o400)
    wrapper = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    subprocess.run([*wrapper, get_binary_path(), "restore", tmp_path / "backup", "--verify-only"],
                   check=True, timeout=60)


def test_restore_names_a_wrong_cluster_id(shared_cluster: Cluster, tmp_path: Path) -> None:
    import_records(shared_cluster, make_records("A/2027-01-08T06:00:00.000000Z/", 10))
    shared_cluster.run_command("backup", tmp_path / "backup")
    result = shared_cluster.run_command("restore", tmp_path / "backup", "--cluster-id", "1" * 16,
                                        check=False)
    assert (result.returncode, result.stdout) == (2, "") and "1" * 16 in result.stderr


def test_resumed_restore_reports_an_earlier_conflict(cluster: Cluster, tmp_path: Path) -> None:
    records, parts = create_backup(cluster, tmp_path / "backup")
    cluster.run_command("put", records[1000]["key"], "newer")
    # The last part passes the verification, and is absent when its turn comes.
    content = parts[-1].read_bytes()
    for node in cluster.nodes:
        node.pause()
    with subprocess.Popen(cluster.make_client_command(["restore", tmp_path / "backup"]),
                          stderr=subprocess.PIPE, text=True) as restore:
        wait_until(lambda: has_socket(restore.pid), "the restore has verified the backup")
        parts[-1].unlink()
        for node in cluster.nodes:
            node.resume()
        errors = restore.communicate(timeout=120)[1]
    advice = re.search(r"--from-part (\d+)", errors)
    assert restore.returncode != 0 and advice and "1 of the keys" in errors
    parts[-1].write_bytes(content)
    result = cluster.run_command("restore", tmp_path / "backup", "--from-part", advice[1],
                                 check=False)
    assert (advice[1], result.returncode) == ("1", 1)


def test_damaged_backup_restores_nothing(cluster: Cluster, tmp_path: Path) -> None:
    _, parts = create_backup(cluster, tmp_path / "backup")
    _, other_parts = create_backup(cluster, tmp_path / "other")
    cluster.run_command("erase-range", "--from", "\x01", "--to", "z")
    content = parts[4].read_bytes()
    flipped = content[:1000] + bytes([content[1000] ^ 1]) + content[1001:]
    for damaged_content in (flipped, content[:-1], other_parts[4].read_bytes(), None):
        parts[4].unlink()
        if damaged_content:
            parts[4].write_bytes(damaged_content)
        result = cluster.run_command("restore", tmp_path / "backup", check=False)
        assert result.returncode == 2 and parts[4].name in result.stderr
    assert scan_records(cluster) == []


def test_restore_overwrites_only_on_request(cluster: Cluster, tmp_path: Path) -> None:
    records, _ = create_backup(cluster, tmp_path / "backup")
    cluster.run_command("put", records[0]["key"], "newer")
    assert cluster.run_command("restore", tmp_path / "backup", check=False).returncode == 1
    assert cluster.run_command("get", records[0]["key"]).stdout == "newer\n"
    cluster.run_command("restore", tmp_path / "backup", "--overwrite")
    assert scan_records(cluster) == records


def test_one_range_is_restored_through_a_second_cluster(start_cluster: Callable[..., Cluster],
                                                        tmp_path: Path) -> None:
    cluster, second_cluster = start_cluster(), start_cluster()
    records, _ = create_backup(cluster, tmp_path / "backup")
    bounds = ("--from", records[10]["key"], "--to", records[20]["key"])
    for record in records[9], records[10], records[19], records[20]:
        cluster.run_command("erase", record["key"])
    cluster.run_command("put", records[15]["key"], "newer")
    second_cluster.run_command("restore", tmp_path / "backup")
    range_path = tmp_path / "range.jsonl"
    range_path.write_text(second_cluster.run_command("scan", *bounds, "--format", "jsonl").stdout)
    assert cluster.run_command("import", "--skip-invalid", range_path, check=False).returncode == 1
    assert cluster.run_command("get", records[15]["key"]).stdout == "newer\n"
    cluster.run_command("import", range_path, "--overwrite")
    assert scan_records(cluster) == records[:9] + records[10:20] + records[21:]


def test_empty_cluster_has_a_complete_backup(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run_command("backup", tmp_path / "backup")
    assert cluster.run_command("restore", tmp_path / "backup").stdout == "Restored 0 records\n"


def test_restore_waits_for_a_cluster_that_stalls(cluster: Cluster, tmp_path: Path) -> None:
    records = make_records("stall/", 100_000)
    import_records(cluster, records)
    cluster.run_command("backup", tmp_path / "backup", "--part-size", "64KiB")
    cluster.run_command("erase-range", "--from", "stall/", "--to", "stall0")
    restore = cluster.start_command("restore", tmp_path / "backup", "--timeout", "1s")
    while restore.is_running() and not scan_records(cluster, "--from", "stall/005", "--limit", 1):
        pass
    for node in cluster.nodes:
        node.pause()
    time.sleep(4)
    for node in cluster.nodes:
        node.resume()
    restore.wait_for_success()
    assert scan_records(cluster) == records


def test_restore_into_a_cluster_that_has_just_grown(start_cluster: Callable[..., Cluster],
                                                    tmp_path: Path) -> None:
    source = start_cluster()
    records = make_records("grown/", 300_000)
    import_records(source, records)
    source.run_command("backup", tmp_path / "backup", "--part-size", "4MiB")

    target = start_cluster(init_options=["--bucket-capacity", "1MiB", "--placement", "scatter"])
    new_nodes = {target.add_node() for _ in range(3)}
    target.wait_until_groups_are_founded()
    # The short timeout makes batches expire behind the splits and handoffs.
    result = target.run_command("restore", tmp_path / "backup", "--timeout", "500ms")
    assert result.stdout == "Restored 300000 records\n"
    assert scan_records(target) == records
    wait_until(lambda: any(new_nodes.intersection(target.find_replicas(record["key"]))
                           for record in records[::10_000]), "a new node stores restored records")


def test_restore_of_a_range_leaves_other_keys_alone(cluster: Cluster, tmp_path: Path) -> None:
    records, _ = create_backup(cluster, tmp_path / "backup")
    cluster.run_command("erase-range", "--from", "\x01", "--to", "z")
    bounds = records[1234]["key"], records[3456]["key"]
    swapped = cluster.run_command("restore", tmp_path / "backup", "--from", bounds[1],
                                  "--to", bounds[0], check=False)
    assert swapped.returncode == 2 and scan_records(cluster) == []
    result = cluster.run_command("restore", tmp_path / "backup", "--from", bounds[0],
                                 "--to-base64", base64.b64encode(bounds[1].encode()).decode())
    assert "Restored 2222 records" in result.stdout
    assert scan_records(cluster) == records[1234:3456]


def test_url_is_not_taken_for_a_path(cluster: Cluster, tmp_path: Path, monkeypatch) -> None:
    directory = tmp_path / "working_directory"
    directory.mkdir()
    monkeypatch.chdir(directory)
    (tmp_path / "server.toml").write_text('data-dir = "nfs://host/data"\n')
    results = [cluster.run_command(*arguments, check=False) for arguments in (
        ["backup", "s3:/bucket/nightly"], ["backup", "gs:/bucket"], ["restore", "file:///backup"],
        ["import", "https://host/scans.csv"])]
    results += [run_rpstore("cert", "create-ca", "--ca-dir", "s3://bucket/ca"),
                run_rpstore("server", "--config", tmp_path / "server.toml")]
    assert all(result.returncode == 2 and "is a URL" in result.stderr for result in results)
    assert not list(directory.iterdir())
    cluster.run_command("put", "s3://key", "s3://value")
    cluster.run_command("backup", "./s3:/bucket")
    cluster.run_command("backup", "2027-01-08T06:30/full")
    assert {path.name for path in directory.iterdir()} == {"s3:", "2027-01-08T06:30"}
