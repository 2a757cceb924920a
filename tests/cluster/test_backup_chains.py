"""Incremental and sharded backups in a directory, against real nodes."""

import re
import shutil
import signal

from harness import get_binary_path, run_rpstore, wait_until
from previous_release import get_previous_binary_path, restart_with_binary, use_binary
from record_files import import_records, make_records, scan_records

ROUTES = [f"R{index}" for index in range(10, 22)]


def make_route_records(name, record_count=200):
    return [record for route in ROUTES for record in make_records(f"{route}/{name}", record_count)]


def list_points(target):
    """Returns the columns of each point."""
    result = run_rpstore("list-backups", target)
    assert result.returncode == 0, result.stderr
    return [line.split(maxsplit=5) for line in result.stdout.splitlines()[1:]]


def erase_all(cluster):
    cluster.run_command("erase-range", "--from", "\x01", "--to", "z")


def test_each_point_of_a_sharded_chain_is_restored(start_cluster, tmp_path):
    cluster = start_cluster(init_options=["--bucket-capacity", "64KiB"])
    target = tmp_path / "chain"
    states = []
    for round_index in range(3):
        import_records(cluster, make_route_records(round_index))
        cluster.run_command("put", "R11/0000007", f"round {round_index}")
        cluster.run_command("put", f"without_route{round_index}", "value")
        cluster.run_command("erase-range", "--prefix", f"R1{round_index + 2}/0")
        options = ["--incremental"] if round_index else []
        for process in [cluster.start_command("backup", target, "--shard", f"{index}/3", *options,
                                              "--part-size", "16KiB") for index in range(3)]:
            process.wait_for_success()
        states.append(scan_records(cluster))
    points = list_points(target)
    assert [(point[2], point[5]) for point in points] == [
        ("full", "complete"), ("incremental", "complete"), ("incremental", "complete")]
    assert int(points[2][3]) < 1.1 * len(make_route_records(2))

    other = start_cluster()
    for point, state in zip(points, states):
        erase_all(other)
        for index in range(2):
            result = other.run_command("restore", target, "--as-of", point[1],
                                       "--shard", f"{index}/2")
            assert f"Restoring point {point[0]} " in result.stdout
        assert scan_records(other) == state
    early = other.run_command("restore", target, "--as-of", "2020-01-01 09:00", check=False)
    assert early.returncode == 2 and points[0][1] in early.stderr
    foreign = other.run_command("backup", target, "--shard", "0/3", "--incremental", check=False)
    assert foreign.returncode == 2 and cluster.get_status()["cluster_id"] in foreign.stderr
    assert cluster.run_command("backup", target, "--shard", "0/4", check=False).returncode == 2
    assert list_points(target) == points


def test_plain_backup_becomes_the_first_point(cluster, tmp_path):
    target = tmp_path / "chain"
    import_records(cluster, make_route_records("a"))
    cluster.run_command("backup", target, "--part-size", "64KiB")
    first_state = scan_records(cluster)
    cluster.run_command("erase", "R17/a000003")
    assert "1 inserted" in cluster.run_command("restore", target, "--route", "R17").stdout
    cluster.run_command("erase", "R17/a000004")
    cluster.run_command("put", "R18/new", "value")
    assert "incremental, 2 records" in cluster.run_command("backup", target, "--incremental").stdout
    second_state = scan_records(cluster)
    assert "full" in cluster.run_command("backup", target).stdout
    for point, state in zip(list_points(target), [first_state, second_state, second_state],
                            strict=True):
        erase_all(cluster)
        cluster.run_command("restore", target, "--as-of", point[1])
        assert scan_records(cluster) == state


def test_restore_of_a_route_reports_what_changed(cluster, tmp_path):
    records = make_route_records("a", 10)
    import_records(cluster, records)
    cluster.run_command("backup", tmp_path / "chain", "--incremental")
    for key in "R17/a000001", "R17/a000002", "R18/a000001":
        cluster.run_command("erase", key)
    for key in "R17/a000005", "R17/newer":
        cluster.run_command("put", key, "newer")
    command = ["restore", tmp_path / "chain", "--route", "R17"]
    result = cluster.run_command(*command, check=False)
    assert result.returncode == 1 and (
        "2 inserted, 0 replaced. Kept 7 that are equal, 1 that differ, and 1 that" in result.stdout)
    assert "0 inserted, 1 replaced. Kept 9" in cluster.run_command(*command, "--overwrite").stdout
    expected = {record["key"]: record["value"] for record in records} | {"R17/newer": "newer"}
    del expected["R18/a000001"]
    assert {record["key"]: record["value"] for record in scan_records(cluster)} == expected


def test_incomplete_or_damaged_point_is_not_restored(cluster, tmp_path):
    target = tmp_path / "chain"
    records = make_route_records("a")
    import_records(cluster, records)
    assert "lacks shard 1 of 2" in cluster.run_command("backup", target, "--shard", "0/2").stdout
    result = cluster.run_command("restore", target, check=False)
    assert result.returncode == 2 and "no complete point" in result.stderr
    cluster.run_command("backup", target, "--shard", "1/2")
    import_records(cluster, make_route_records("b"))
    cluster.run_command("backup", target, "--shard", "0/2", "--incremental")
    erase_all(cluster)

    part = min(target.glob("parts/00000001-1-*/*"))
    content = part.read_bytes()
    part.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    result = cluster.run_command("restore", target, check=False)
    assert result.returncode == 2 and str(part) in result.stderr and scan_records(cluster) == []
    part.write_bytes(content)
    assert "Skipping point 2" in cluster.run_command("restore", target).stderr
    assert scan_records(cluster) == records
    next(target.glob("runs/00000001-0-*")).write_bytes(b"damaged")
    assert list_points(target)[0][5] == "damaged"


def test_killed_backups_nodes_and_restores_leave_a_whole_chain(start_cluster, tmp_path):
    cluster = start_cluster(init_options=["--bucket-capacity", "1MiB"])
    target = tmp_path / "chain"
    command = ["backup", target, "--incremental", "--part-size", "16KiB"]
    for name in "ab":
        import_records(cluster, make_route_records(name, 3000))
        points = list_points(target) if target.exists() else []
        directories = set(target.glob("parts/*"))
        backup = cluster.start_command(*command)
        while backup.is_running() and set(target.glob("parts/*")) == directories:
            pass
        backup.kill()
        assert list_points(target)[:-1] == points and "incomplete" in list_points(target)[-1][5]
        cluster.run_command("erase-range", "--prefix", f"R10/{name}0000")
        backups = [cluster.start_command(*command) for _ in range(2)]
        cluster.nodes[0].kill()
        for backup in backups:
            backup.wait_for_success()
        cluster.nodes[0].start()
        cluster.wait_until_healthy()
    state = scan_records(cluster)

    other = start_cluster()
    restore = other.start_command("restore", target)
    wait_until(lambda: scan_records(other, "--limit", 1), "the restore has stored a record")
    restore.send_signal(signal.SIGKILL)
    counts = re.search(r"(\d+) inserted.* (\d+) that are equal",
                       other.run_command("restore", target).stdout)
    assert int(counts[1]) + int(counts[2]) == len(state) and scan_records(other) == state


def lose_backed_up_records(start_cluster, target):
    """Returns a repaired cluster, and the records that it had at its backup."""
    cluster = start_cluster(7, server_options=["--no-membership-lease"],
                            init_options=["--bucket-capacity", "64KiB", "--placement", "scatter"])
    records = make_route_records("a")
    import_records(cluster, records)
    cluster.wait_until_healthy()
    cluster.run_command("backup", target, "--incremental")
    lost_nodes = cluster.find_replicas(records[-1]["key"])
    for node in lost_nodes:
        node.kill()
    cluster.seeds = ",".join(node.address for node in cluster.nodes if node not in lost_nodes)
    cluster.run_command("node", "remove", "--dead", *(node.address for node in lost_nodes),
                        "--accept-data-loss", *cluster.make_power_off_options(lost_nodes))
    # It is refused while the recovered groups confirm their ranges.
    wait_until(lambda: not cluster.run_command("repair", "--accept-data-loss",
                                               check=False).returncode, "the repair has succeeded")
    cluster.wait_until_healthy()
    assert records[-1] not in scan_records(cluster)
    return cluster, records


def test_erasure_after_a_repair_reaches_the_chain(start_cluster, tmp_path):
    cluster, records = lose_backed_up_records(start_cluster, tmp_path / "chain")
    cluster.run_command("restore", tmp_path / "chain")
    cluster.run_command("erase", records[-1]["key"])
    cluster.run_command("backup", tmp_path / "chain", "--incremental")
    cluster.run_command("restore", tmp_path / "chain")
    assert scan_records(cluster) == records[:-1]


def test_chain_keeps_the_records_that_a_repair_lost(start_cluster, tmp_path):
    cluster, records = lose_backed_up_records(start_cluster, tmp_path / "chain")
    result = cluster.run_command("backup", tmp_path / "chain", "--incremental")
    assert "keeps their older records" in result.stderr
    cluster.run_command("restore", tmp_path / "chain", "--lost-records", "restore")
    assert scan_records(cluster) == records


def test_new_chain_replaces_one_that_holds_lost_records(start_cluster, tmp_path):
    """Follows "Bound the size of a target" in docs/guide/backups.md."""
    old, new = tmp_path / "scans-1", tmp_path / "scans-2"
    cluster, records = lose_backed_up_records(start_cluster, old)
    cluster.run_command("backup", new, "--incremental", "--shard", "0/2")
    assert run_rpstore("restore", new, "--verify-only").returncode == 2
    cluster.run_command("backup", new, "--incremental", "--shard", "1/2")
    assert run_rpstore("restore", new, "--verify-only").returncode == 0

    cluster.run_command("backup", old, "--incremental")
    assert "lost intervals" in list_points(old)[-1][5]
    assert "that the cluster had lost" in run_rpstore("restore", old, "--verify-only").stderr
    cluster.run_command("restore", old, "--lost-records", "restore")
    cluster.run_command("backup", old, "--incremental")
    assert run_rpstore("restore", old, "--verify-only").stderr == ""
    for index in range(2):
        cluster.run_command("backup", new, "--incremental", "--shard", f"{index}/2")
    shutil.rmtree(old)

    other = start_cluster()
    other.run_command("restore", new)
    assert scan_records(other) == records


def test_chain_of_the_previous_release_continues_through_the_upgrade(start_cluster, tmp_path):
    old = start_cluster(binary_path=get_previous_binary_path())
    cluster = use_binary(old, get_binary_path())
    target = tmp_path / "chain"
    import_records(old, make_route_records("a"))
    assert "full, 2400 records" in old.run_command("backup", target, "--incremental").stdout

    def add_increment(view, route):
        view.run_command("erase-range", "--prefix", f"{route}/a00001")
        view.run_command("put", f"{route}/b", "value")
        assert "incremental" in view.run_command("backup", target, "--incremental").stdout

    for node, view, route in zip(cluster.nodes, [cluster, old, cluster], ROUTES):
        restart_with_binary(cluster, [node], get_binary_path())
        add_increment(view, route)
    old.run_command("restore", target, "--verify-only")  # The operator can still go back.
    cluster.run_command("upgrade", "finalize")
    add_increment(cluster, ROUTES[-1])
    records = scan_records(cluster)
    erase_all(cluster)
    cluster.run_command("restore", target)
    assert scan_records(cluster) == records


def test_shards_together_read_the_data_about_once(start_cluster, tmp_path):
    cluster = start_cluster(http=True)
    records = make_route_records("a", 5000)
    import_records(cluster, records)

    def measure_sent_bytes(shard_count):
        start_bytes = cluster.sum_metrics().get("rpstore_scan_sent_bytes_total", 0)
        for index in range(shard_count):
            cluster.run_command("backup", tmp_path / f"chain{shard_count}",
                                "--shard", f"{index}/{shard_count}")
        assert list_points(tmp_path / f"chain{shard_count}")[0][3] == str(len(records))
        return cluster.sum_metrics()["rpstore_scan_sent_bytes_total"] - start_bytes

    assert measure_sent_bytes(8) < 2 * measure_sent_bytes(1)
