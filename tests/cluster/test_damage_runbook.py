"""Runs the commands that "Damage that no replica can repair" in docs/guide/damage.md prints."""

import json
import random
import re
import shlex
from datetime import datetime, timezone
from pathlib import Path

from harness import wait_until
from record_files import import_records, make_records, scan_records

PAGE_PATH = Path(__file__).parents[2] / "docs/guide/damage.md"


def format_runbook_command(name, **placeholders):
    [line] = re.findall(rf"^ +rpstore ({name} .*)$", PAGE_PATH.read_text(), re.MULTILINE)
    for placeholder, text in placeholders.items():
        line = line.replace(placeholder, str(text))
    return shlex.split(line)


def run_until_success(cluster, *arguments):
    wait_until(lambda: cluster.run_command(*arguments, check=False).returncode == 0, arguments[0])


def damage_segments(node, group):
    """Zeroes the middle three fifths of each large segment file, which exceeds its parity."""
    for path in node.data_directory.glob(f"groups/{group}/state-*/*.seg"):
        if (size_bytes := path.stat().st_size) > 20_000:
            with path.open("r+b") as file:
                file.seek(size_bytes // 5)
                file.write(bytes(size_bytes * 3 // 5))


def salvage_members(cluster, members, group, directory):
    """Returns the position, the backup and the lines of options of each copy, newest first."""
    copies = []
    for node in members:
        was_started = node in cluster.get_started_nodes()
        if was_started:
            run_until_success(cluster, "config", "get", "--seeds", node.address)
            node.stop()
        output = directory / f"salvage{node.index}"
        listing = cluster.run_command(*format_runbook_command(
            "salvage", DATA_DIRECTORY=node.data_directory, GROUP=group, OUTPUT=output),
            check=False).stdout
        if was_started:
            node.start()
        [position] = re.findall(r"-live: .*term (\d+), index (\d+)", listing)
        copies.append((tuple(map(int, position)), output / f"{group}-live",
                       re.findall(r"UNREADABLE \[.*\n    (.*)", listing)))
    return sorted(copies, reverse=True)


def erase_and_restore(cluster, copies, option_lines):
    assert option_lines
    newest, *others = (str(backup) for _, backup, _ in copies)
    for options in option_lines:
        run_until_success(cluster, *format_runbook_command("erase-range", OPTIONS=options))
        run_until_success(cluster, *format_runbook_command(
            "restore", NEWEST=newest, OTHER=" --fallback ".join(others), OPTIONS=options))


def find_group(cluster, key):
    return json.loads(cluster.run_command("locate", key, "--json").stdout)["group"]


def test_lagging_intact_copy_undoes_no_later_write(cluster, tmp_path):
    cluster.wait_until_groups_are_founded()
    records = make_records("R1/", 4000)
    import_records(cluster, records[::2])
    run_until_success(cluster, "compact", "--all")  # Flushes the records.
    group = find_group(cluster, "R1/")
    *damaged_nodes, lagging_node = cluster.nodes
    lagging_node.stop()
    import_records(cluster, records[1::2])
    cluster.run_command("erase", records.pop(2000)["key"])
    records[1998]["value"] = "overwritten"
    cluster.run_command("put", records[1998]["key"], "overwritten")
    for node in damaged_nodes:
        node.stop()
        damage_segments(node, group)
    for node in damaged_nodes:
        node.start()

    copies = salvage_members(cluster, cluster.nodes, group, tmp_path)
    erase_and_restore(cluster, copies, copies[0][2])
    assert scan_records(cluster, "--timeout", "60s") == records


def test_damaged_block_of_late_records_erases_no_older_record(start_cluster, tmp_path):
    cluster = start_cluster(init_options=["--placement", "scatter"])
    cluster.wait_until_groups_are_founded()
    records = make_records("R1/", 5000)
    late_records = records[::100]
    import_records(cluster, [record for record in records if record not in late_records])
    run_until_success(cluster, "compact", "--all")
    group = find_group(cluster, "R1/")
    old_paths = set(tmp_path.rglob("*.seg"))
    import_records(cluster, late_records)
    run_until_success(cluster, "compact", "--route", "R2")  # Flushes them, and merges nothing.
    for node in cluster.nodes:
        node.stop()
    for path in set(tmp_path.rglob("*.seg")) - old_paths:
        with path.open("r+b") as file:
            file.write(bytes(2000))
    for node in cluster.nodes:
        node.start()

    copies = salvage_members(cluster, cluster.nodes, group, tmp_path)
    erase_and_restore(cluster, copies, copies[0][2])
    assert len(scan_records(cluster, "--timeout", "60s")) > 4500
    if (older_directory := copies[0][1] / "older").exists():
        for options in copies[0][2]:
            cluster.run_command("restore", older_directory, *shlex.split(options))
    assert scan_records(cluster) == [record for record in records if record not in late_records]
    run_until_success(cluster, "verify")


def test_runbook_restores_the_inserts_that_the_log_has(start_cluster, tmp_path):
    cluster = start_cluster(init_options=["--placement", "scatter"])
    cluster.wait_until_groups_are_founded()
    records = make_records("R1/", 100_000, value_bytes=8)
    import_records(cluster, records[::5])
    run_until_success(cluster, "compact", "--all")
    cluster.run_command("backup", tmp_path / "backup")
    group = find_group(cluster, "R1/")
    # Large batches fill the leader's filter of unapplied keys, so it flags not all as absent.
    late_records = [record for index, record in enumerate(records) if index % 5]
    random.Random(1).shuffle(late_records)
    import_records(cluster, late_records)
    for node in cluster.nodes:
        node.kill()
        damage_segments(node, group)
    [(_, newest, option_lines), *_] = salvage_members(cluster, cluster.nodes, group, tmp_path)
    assert option_lines

    new_cluster = start_cluster()
    new_cluster.run_command("restore", newest)
    [names] = re.findall(r"in this order: (.*)\. Skip", PAGE_PATH.read_text())
    for name in re.findall(r"NEWEST/(\w+)", names):
        if (newest / name).exists():
            new_cluster.run_command("restore", newest / name)
    new_cluster.run_command("restore", tmp_path / "backup")
    assert scan_records(new_cluster) == records


def test_chain_needs_a_point_from_before_the_erasure(cluster, tmp_path):
    records = make_records("R1/", 10)
    import_records(cluster, records)
    cluster.run_command("backup", tmp_path / "chain", "--incremental")
    erasure_time = datetime.now(timezone.utc).isoformat()
    options = ["--group", find_group(cluster, "R1/"), "--from", "R1/", "--to", "R2/"]
    cluster.run_command("erase-range", "--no-count", *options[2:])
    cluster.run_command("backup", tmp_path / "chain", "--incremental")
    result = cluster.run_command("restore", tmp_path / "chain", *options, check=False)
    assert result.returncode == 2 and "--as-of" in result.stderr, result
    cluster.run_command("restore", tmp_path / "chain", *options, "--as-of", erasure_time)
    assert scan_records(cluster) == records


def test_ranges_of_an_outdated_copy_erase_nothing_in_other_groups(start_cluster, tmp_path):
    cluster = start_cluster(6, init_options=["--placement", "scatter", "--bucket-capacity", "1MiB",
                                             "--replace-after", "1h"])
    cluster.wait_until_groups_are_founded()
    records = make_records("R1/", 4000, value_bytes=200)
    import_records(cluster, records)
    run_until_success(cluster, "compact", "--all")
    group, members = find_group(cluster, "R1/"), cluster.find_replicas("R1/")
    members[2].stop()
    damage_segments(members[2], group)
    cluster.run_command("config", "set", "bucket-capacity", "64KiB", check=False)

    def list_moved_keys():
        buckets = json.loads(cluster.run_command("buckets", "--json").stdout)
        return [bucket["low"] for bucket in buckets if bucket["group"] != group and
                records[1500]["key"] < bucket["low"] < records[2500]["key"]]

    wait_until(list_moved_keys, "a damaged range has moved to another group")
    cluster.run_command("config", "set", "bucket-capacity", "1MiB", check=False)
    wait_until(lambda: not any(bucket["in_handoff"] for bucket in json.loads(
        cluster.run_command("buckets", "--json").stdout)), "the handoffs have ended")
    copies = salvage_members(cluster, members, group, tmp_path)
    assert not copies[0][2]
    # The runbook erases nothing here. An operator may still use the lines of the wrong copy.
    erase_and_restore(cluster, copies, copies[2][2])
    assert scan_records(cluster, "--timeout", "60s") == records
