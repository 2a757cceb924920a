"""`rpstore salvage`, `rpstore copies` and the runbook's merge of what a forced recovery missed."""

import hashlib
import json
import re
import shutil
import subprocess
from datetime import datetime, timedelta, timezone

import pytest

from format_fixture import FIXTURE_DIRECTORY, make_expected_records
from harness import wait_until
from harness.cluster import get_binary_path
from known_bugs import known_bug
from previous_release import get_previous_binary_path, restart_with_binary, use_binary
from record_files import import_records, make_records, scan_records


def run_salvage(data_directory, output_directory, *options, wrapper=()):
    return subprocess.run(
        [*wrapper, get_binary_path(), "salvage", data_directory, "--output", output_directory,
         *options], capture_output=True, text=True, timeout=120, check=False)


def salvage_backups(data_directory, output_directory, **options):
    result = run_salvage(data_directory, output_directory, **options)
    assert result.returncode == 0, result
    return sorted(output_directory.iterdir())


def hash_tree(directory):
    """Returns the modification time of each entry, and the digest of each file."""
    return {path: (path.stat().st_mtime_ns,
                   path.is_file() and hashlib.sha256(path.read_bytes()).digest())
            for path in [directory, *directory.rglob("*")]}


def list_copies(cluster):
    return json.loads(cluster.run_command("copies", "list", "--json").stdout)["retained_copies"]


def import_expirable_records(cluster):
    time = datetime.now(timezone.utc) - timedelta(days=2)
    rows = "".join(f"R{index % 7},{time:%Y-%m-%dT%H:%M:%SZ},P{index}\n" for index in range(1000))
    cluster.run_command("import", "-", "--format", "csv", "--route-column", "route",
                        "--time-column", "time", "--id-column", "id",
                        input_text="route,time,id\n" + rows)


def restart_each_with_binary(cluster, binary_path):
    for node in cluster.nodes:
        restart_with_binary(cluster, [node], binary_path)


def remove_dead_nodes(cluster, nodes, seed, remaining_count):
    wait_until(lambda: cluster.run_command(
        "node", "remove", "--dead", "--accept-data-loss", *(node.address for node in nodes),
        "--powered-off", "--remaining-nodes", remaining_count, "--seeds", seed.address,
        check=False).returncode == 0, "the nodes are declared dead", 120)


def recover_from_survivor(cluster, lost_nodes, survivor):
    survivor.start()
    remove_dead_nodes(cluster, lost_nodes, survivor, remaining_count=1)
    new_nodes = [cluster.add_node(), cluster.add_node()]
    cluster.seeds = ",".join(node.address for node in [survivor, *new_nodes])
    cluster.wait_until_healthy()


def merge_backups(cluster, backups, bases, *options):
    """Restores each backup, against its group's base if any. Returns the highest exit status."""
    base_options = {base.name[:16]: ["--base", base] for base in bases if "-base-" in base.name}
    return max(cluster.run_command("restore", backup, *base_options.get(backup.name[:16], []),
                                   *options, check=False).returncode for backup in backups)


def test_runbook_merges_the_writes_of_nodes_that_were_declared_dead(cluster, tmp_path):
    old_records, new_records = make_records("old/", 2000), make_records("new/", 2000)
    cluster.wait_until_groups_are_founded()
    import_records(cluster, old_records)
    for key in ("changed", "conflict", "erased-after", "erased-before"):
        cluster.run_command("put", key, "base")
    cluster.run_command("verify")
    survivor, *lost_nodes = cluster.nodes
    survivor.kill()
    import_records(cluster, new_records)
    for key in ("changed", "conflict"):
        cluster.run_command("put", key, "salvaged")
    cluster.run_command("erase", "erased-before")
    for node in lost_nodes:
        node.kill()
    recover_from_survivor(cluster, lost_nodes, survivor)
    assert scan_records(cluster, "--prefix", "new/") == []
    cluster.run_command("erase", "erased-after")
    cluster.run_command("put", "conflict", "live")

    lost_nodes[0].start()
    assert "rpstore salvage" in lost_nodes[0].wait_for_failure()
    tree = hash_tree(lost_nodes[0].data_directory)
    backups = salvage_backups(lost_nodes[0].data_directory, tmp_path / "lost")
    assert hash_tree(lost_nodes[0].data_directory) == tree
    bases = salvage_backups(survivor.data_directory, tmp_path / "base")
    assert bases[0].name in cluster.run_command("copies", "list").stdout
    assert bases[0].name in cluster.run_command("repair", "--accept-data-loss").stdout

    assert merge_backups(cluster, backups, bases) == 1
    assert cluster.run_command("get", "changed").stdout.strip() == "base"
    assert merge_backups(cluster, backups, bases, "--overwrite") == 1  # The conflict remains.
    assert scan_records(cluster) == [{"key": "changed", "value": "salvaged"},
                                     {"key": "conflict", "value": "live"},
                                     *new_records, *old_records]

    cluster.run_command("copies", "delete", *(copy["name"] for copy in list_copies(cluster)))
    wait_until(lambda: not any((survivor.data_directory / "retained").iterdir()),
               "the copies are deleted")
    cluster.run_command("verify")


def test_runbook_merges_the_writes_of_a_node_that_the_recovery_did_not_know(start_cluster,
                                                                            tmp_path):
    cluster = start_cluster(init_options=["--replace-after", "5s"])
    cluster.wait_until_groups_are_founded()
    *lost_nodes, survivor = cluster.nodes
    survivor.kill()
    successor = cluster.add_node()
    cluster.wait_until_healthy()
    records = make_records("new/", 500)
    import_records(cluster, records)
    cluster.run_command("verify")
    for node in [*lost_nodes, successor]:
        node.kill()
    recover_from_survivor(cluster, lost_nodes, survivor)
    assert scan_records(cluster) == []
    successor.start()
    wait_until(lambda: cluster.get_status()["nodes_up"] == 4, "the successor has returned")
    # For the groups that only the successor knows.
    remove_dead_nodes(cluster, lost_nodes, survivor, remaining_count=4)
    cluster.wait_until_healthy()
    assert scan_records(cluster) == []

    wait_until(lambda: any(copy["node"] == successor.address and copy["ranges"]
                           for copy in list_copies(cluster)), "the successor has retained its copy")
    assert merge_backups(cluster, salvage_backups(successor.data_directory, tmp_path / "missed"),
                         salvage_backups(survivor.data_directory, tmp_path / "base")) == 0
    assert scan_records(cluster) == records


def test_runbook_merges_each_generation_of_repeated_recoveries(cluster, tmp_path):
    cluster.wait_until_groups_are_founded()
    survivor = cluster.nodes[0]
    backups = []
    for generation in range(2):
        lost_nodes = cluster.nodes[-2:]
        cluster.run_command("put", f"erased{generation}", "value")
        cluster.run_command("verify")
        survivor.kill()
        cluster.run_command("put", f"missed{generation}", "value")
        for node in lost_nodes:
            node.kill()
        backups += salvage_backups(lost_nodes[0].data_directory, tmp_path / f"lost{generation}")
        recover_from_survivor(cluster, lost_nodes, survivor)
    for generation in range(2):
        cluster.run_command("erase", f"erased{generation}")

    listing = run_salvage(survivor.data_directory, tmp_path / "base").stdout
    bases = {int(generation): tmp_path / "base" / name for name, generation in
             re.findall(r"^(\S+): generation (\d+), .* records$", listing, re.MULTILINE)}
    result = cluster.run_command("restore", backups[1], "--base", bases[0], check=False)
    assert result.returncode == 2, result
    assert f"use a base of generation {max(bases)}" in result.stderr, result
    for backup, generation in [(backups[1], max(bases)), (backups[0], 0)]:
        cluster.run_command("restore", backup, "--base", bases[generation])
    assert [record["key"] for record in scan_records(cluster)] == ["missed0", "missed1"]


def test_merge_revives_no_key_that_the_recovered_cluster_has_erased(cluster, tmp_path):
    cluster.wait_until_groups_are_founded()
    cluster.run_command("put", "old", "value")
    cluster.run_command("verify")
    survivor, *lost_nodes = cluster.nodes
    survivor.kill()
    for key in ("a-missed", "m-enclosed", "z-erased"):
        cluster.run_command("put", key, "value")
    for node in lost_nodes:
        node.kill()
    recover_from_survivor(cluster, lost_nodes, survivor)
    # The erasures of four long keys exceed a bucket's list, and are joined.
    for key in [*(letter * 400 for letter in "lnop"), "z-erased"]:
        cluster.run_command("put", key, "value")
        cluster.run_command("erase", key)
    [backup] = salvage_backups(lost_nodes[0].data_directory, tmp_path / "lost")
    [base] = [path for path in salvage_backups(survivor.data_directory, tmp_path / "base")
              if path.name.startswith(backup.name[:16] + "-base-")]

    def merge(*options):
        result = cluster.run_command("restore", backup, "--base", base, *options, check=False)
        assert result.returncode == 1 and 'Conflict: "z-erased"' in result.stderr, result
        assert ("--lost-records" in result.stderr) == ("--lost-records" not in options), result
        return [record["key"] for record in scan_records(cluster)]

    assert merge("--overwrite") == merge("--lost-records", "skip") == ["a-missed", "old"]
    assert merge("--lost-records", "restore") == ["a-missed", "m-enclosed", "old"]


def test_merge_revives_no_record_of_a_day_that_was_erased_by_time(cluster, tmp_path):
    cluster.wait_until_groups_are_founded()
    cluster.run_command("put", "old", "value")
    cluster.run_command("verify")
    survivor, *lost_nodes = cluster.nodes
    survivor.kill()
    cluster.run_command("put", "R17/2027-01-08T06:00:00.000000Z/P1", "value")
    for node in lost_nodes:
        node.kill()
    recover_from_survivor(cluster, lost_nodes, survivor)
    cluster.run_command("erase-range", "--route", "R17", "--since", "2027-01-08T00:00:00Z",
                        "--until", "2027-01-09T00:00:00Z")
    assert merge_backups(cluster, salvage_backups(lost_nodes[0].data_directory, tmp_path / "lost"),
                         salvage_backups(survivor.data_directory, tmp_path / "base")) in (0, 1)
    with known_bug("merge-revives-records-erased-by-time"):
        assert scan_records(cluster, "--prefix", "R17/") == []


def test_merge_skips_the_records_that_the_base_could_not_read(cluster, tmp_path):
    for name in ("intact", "damaged"):
        shutil.unpack_archive(FIXTURE_DIRECTORY / "095b997.tar.xz", tmp_path / name)
    max((tmp_path / "damaged/node0").rglob("*.seg"), key=lambda path: path.stat().st_size).unlink()
    assert run_salvage(tmp_path / "damaged/node0", tmp_path / "base").returncode == 3
    # The empty cluster is one that has erased every record since the base.
    results = [cluster.run_command("restore", backup, "--base", tmp_path / "base" / backup.name,
                                   "--overwrite", check=False)
               for backup in salvage_backups(tmp_path / "intact/node0", tmp_path / "copy")]
    assert scan_records(cluster) == []
    [result] = [result for result in results if result.returncode != 0]
    assert result.returncode == 1 and "No base: [" in result.stderr, result


def test_merge_of_a_damaged_copy_needs_a_fallback(cluster, tmp_path):
    for name in ("intact", "damaged"):
        shutil.unpack_archive(FIXTURE_DIRECTORY / "095b997.tar.xz", tmp_path / name)
    segment = max((tmp_path / "damaged/node0").rglob("*.seg"), key=lambda path: path.stat().st_size)
    segment.unlink()
    assert run_salvage(tmp_path / "damaged/node0", tmp_path / "copy").returncode == 3
    salvage_backups(tmp_path / "intact/node0", tmp_path / "base")
    name = f"{segment.parents[1].name}-live"
    merge = ["restore", tmp_path / "copy" / name, "--base", tmp_path / "base" / name]
    result = cluster.run_command(*merge, check=False)
    assert result.returncode == 1 and "--fallback" in result.stderr, result
    cluster.run_command(*merge, "--fallback", tmp_path / "base" / name)


def test_runbook_restores_the_records_that_a_wrong_retention_period_expired(cluster, tmp_path):
    import_expirable_records(cluster)
    records = scan_records(cluster)
    cluster.run_command("config", "set", "retention", "1h", "--accept-data-loss")
    wait_until(lambda: scan_records(cluster) == [], "the records have expired")
    wait_until(lambda: len({copy["node"] for copy in list_copies(cluster)}) == 3,
               "every node has retained a copy")
    assert "-cutoff-" in cluster.run_command("status").stdout

    cluster.run_command("config", "set", "retention", "30d")
    for backup in salvage_backups(cluster.nodes[0].data_directory, tmp_path / "expired"):
        wait_until(lambda: cluster.run_command("restore", backup, check=False).returncode == 0,
                   "the groups accept the records")
    assert scan_records(cluster) == records
    cluster.run_command("copies", "delete", "--reason", "cutoff")
    assert list_copies(cluster) == []


def test_replicas_of_all_event_loops_are_read_from_a_read_only_mount(start_cluster, tmp_path):
    cluster = start_cluster(server_options=["--threads", "2"],
                            init_options=["--bucket-capacity", "64KiB"])
    cluster.wait_until_groups_are_founded()
    records = make_records("key/", 10000)
    import_records(cluster, records)
    wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0,
               "the replicas agree")
    for node in cluster.nodes:
        node.kill()
    data_directory = cluster.nodes[0].data_directory
    mount_read_only = ["unshare", "--map-root-user", "--mount", "sh", "-c",
                       'mount --bind -o ro "$0" "$0" && exec "$@"', data_directory]
    result = run_salvage(data_directory, tmp_path / "output", wrapper=mount_read_only)
    assert result.returncode == 0 and "-live-thread-1:" in result.stdout, result
    new_cluster = start_cluster()
    for backup in (tmp_path / "output").iterdir():
        new_cluster.run_command("restore", backup)
    assert scan_records(new_cluster) == records


@pytest.mark.parametrize("release", ["3586ef3", "5b5372e", "77c267b", "2de3c04", "095b997"])
def test_directory_of_an_earlier_release_is_read_whole(release, cluster, tmp_path):
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"{release}.tar.xz", tmp_path / "fixture")
    tree = hash_tree(tmp_path / "fixture")
    for backup in salvage_backups(tmp_path / "fixture/node0", tmp_path / "output"):
        cluster.run_command("restore", backup)
    assert scan_records(cluster) == make_expected_records()
    assert hash_tree(tmp_path / "fixture") == tree


def test_copy_that_an_earlier_release_retained_is_read_and_converted(cluster, tmp_path):
    import_records(cluster, make_records("key/", 100))
    node = cluster.nodes[0]
    node.kill()
    group_directory = next((node.data_directory / "groups").iterdir())
    state_name = next(group_directory.glob("state-*")).name
    shutil.copy(group_directory / "checkpoint", group_directory / f"retained-{state_name}")
    assert f"-retained-{state_name}:" in run_salvage(node.data_directory, tmp_path / "out").stdout
    node.start()
    cluster.wait_until_healthy()
    assert [copy["reason"] for copy in list_copies(cluster)] == ["unknown"]
    assert not list(group_directory.glob("retained-*"))


def test_damage_is_reported_and_the_rest_is_written(cluster, tmp_path):
    shutil.unpack_archive(FIXTURE_DIRECTORY / "095b997.tar.xz", tmp_path / "fixture")
    segment = max((tmp_path / "fixture/node0").rglob("*.seg"), key=lambda path: path.stat().st_size)
    segment.write_bytes(segment.read_bytes()[:segment.stat().st_size // 2])
    result = run_salvage(tmp_path / "fixture/node0", tmp_path / "output")
    assert result.returncode == 3 and "  UNREADABLE [" in result.stdout, result
    for backup in (tmp_path / "output").iterdir():
        cluster.run_command("restore", backup)
    records, expected_records = scan_records(cluster), make_expected_records()
    assert 0 < len(records) < len(expected_records)
    assert all(record in expected_records for record in records)


def test_wrong_directories_are_refused(cluster, tmp_path):
    data_directory = cluster.nodes[0].data_directory
    for source, output, message in [(tmp_path / "absent", tmp_path / "a", "No such file"),
                                    (tmp_path, tmp_path.parent / "b", "not the data directory"),
                                    (data_directory, data_directory / "c", "inside the data"),
                                    (data_directory, tmp_path, "is not empty")]:
        result = run_salvage(source, output)
        assert result.returncode == 2 and message in result.stderr, result
    assert not (data_directory / "c").exists()
    result = run_salvage(data_directory, tmp_path / "d")
    assert result.returncode == 1 and "Stop it to read its replicas" in result.stderr, result


def test_seed_of_the_previous_release_removes_no_node_with_the_only_copy(start_cluster):
    old = start_cluster(binary_path=get_previous_binary_path())
    new = use_binary(old, get_binary_path())
    import_expirable_records(old)
    old.run_command("config", "set", "retention", "1h", "--accept-data-loss")
    wait_until(lambda: len({copy["node"] for copy in list_copies(old)}) == 3,
               "every node has retained a copy")
    old.add_node()
    old.wait_until_healthy()
    address = old.nodes[0].address
    old.run_command("node", "drain", address)
    old.run_command("verify")  # A new replica retains a copy too, when it applies the log.
    old.run_command("copies", "delete",
                    *(copy["name"] for copy in list_copies(old) if copy["node"] != address))
    result = new.run_command("node", "remove", address, check=False)
    assert result.returncode == 2 and "-cutoff-" in result.stderr, result
    new.run_command("copies", "delete", "--reason", "cutoff")
    for _ in range(2):
        new.run_command("node", "remove", address)


def test_previous_release_starts_on_a_directory_with_copies(start_cluster, tmp_path):
    cluster = start_cluster(binary_path=get_previous_binary_path())
    restart_each_with_binary(cluster, get_binary_path())
    upgraded = use_binary(cluster, get_binary_path())
    import_expirable_records(cluster)
    upgraded.run_command("config", "set", "retention", "1h", "--accept-data-loss")
    wait_until(lambda: len({copy["node"] for copy in list_copies(upgraded)}) == 3,
               "every node has retained a copy")
    copies = list_copies(upgraded)
    restart_each_with_binary(cluster, get_previous_binary_path())
    cluster.run_command("verify")
    assert salvage_backups(cluster.nodes[0].data_directory, tmp_path / "output")
    restart_each_with_binary(cluster, get_binary_path())
    assert list_copies(upgraded) == copies
