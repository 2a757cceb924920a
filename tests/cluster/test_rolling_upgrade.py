"""Clusters that mix the current program with the real one of the previous release."""

import json
import random
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest

from harness import faults, get_binary_path, issue_certificates, wait_until
from previous_release import (PREVIOUS_RELEASE, HistoryRecorder, ParcelLoad,
                              get_previous_binary_path, repeat_in_background, restart_with_binary,
                              use_binary)
from record_files import format_json_lines, import_records, make_records, scan_records

# Every split moves a bucket, so handoffs run throughout.
SCATTER_OPTIONS = ["--bucket-capacity", "32KiB", "--placement", "scatter"]
REVERSIBLE_VERSION, PREPARED_VERSION, FINALIZED_VERSION = 6, 8, 9


@pytest.fixture
def start_old_cluster(start_cluster):
    """Returns two views of a cluster of old nodes: with old clients, and with new ones."""
    def start(*arguments, **options):
        old = start_cluster(*arguments, binary_path=get_previous_binary_path(), **options)
        return old, use_binary(old, get_binary_path())
    return start


def read_identity_versions(node):
    return {int.from_bytes(path.read_bytes()[8:12], "little")
            for path in node.data_directory.rglob("identity")}


def list_problem_kinds(cluster):
    return {problem["kind"] for problem in cluster.get_status()["problems"]}


def replace_all_binaries(cluster):
    for node in cluster.get_started_nodes():
        node.command[0] = cluster.binary_path
        node.restart()
    cluster.wait_until_healthy()


def require_old_program_refused(node):
    node.kill()
    node.command[0] = get_previous_binary_path()
    node.start()
    assert "identity has format version" in node.wait_for_failure()
    node.command[0] = get_binary_path()
    node.start()


def require_finalized(cluster):
    status = cluster.get_status()
    assert (status["cluster_version"], status["upgrade_finalized"]) == ("0.8", True)
    assert not any(node["can_roll_back"] for node in status["nodes"])
    assert not any(problem["kind"].startswith("upgrade") for problem in status["problems"])
    for node in cluster.get_started_nodes():
        assert read_identity_versions(node) == {FINALIZED_VERSION}
    cluster.run_command("verify")


def upgrade_under_load(old, new, batches):
    loads = [ParcelLoad(old, run_seconds=5), ParcelLoad(new, run_seconds=7)]
    with repeat_in_background(*(load.run_bench for load in loads)):
        wait_until(lambda: all(load.reports for load in loads), "the datasets are loaded")
        for nodes in batches:
            refusal = new.run_command("upgrade", "finalize", check=False)
            assert refusal.returncode == 3 and all(node.address in refusal.stderr for node in nodes)
            restart_with_binary(old, nodes, get_binary_path())
        assert "upgrade_not_finalized" in list_problem_kinds(new)
        assert new.run_command("upgrade", "finalize").stdout == "The cluster version is 0.8.\n"
        run_count = len(loads[0].reports)
        wait_until(lambda: len(loads[0].reports) >= run_count + 2,
                   "old clients have started and run after the upgrade")
    assert [load.count_failed_requests() for load in loads] == [0, 0]
    assert all(load.read_back_records() > 3000 for load in loads)
    assert old.get_status()["handoffs"] > 0
    require_finalized(new)


def test_upgrade_of_one_node_at_a_time_fails_no_request(start_old_cluster, tmp_path):
    certificates = issue_certificates(tmp_path / "tls", ["node", "admin"])
    old, new = start_old_cluster(4, init_options=SCATTER_OPTIONS,
                                 server_options=["--tls-dir", certificates["node"]],
                                 client_options=["--tls-dir", certificates["admin"]])
    upgrade_under_load(old, new, [[node] for node in old.nodes])


def test_upgrade_of_one_zone_at_a_time_fails_no_request(start_old_cluster):
    old, new = start_old_cluster(6, initialize=False)
    for node in old.nodes:
        node.command += ["--zone", f"zone{node.index % 3}", "--threads", 1 + node.index // 5]
        node.kill()
        node.start()
    wait_until(lambda: len(old.get_status()["zones"]) == 3 and old.get_status()["nodes_up"] == 6,
               "the nodes know each other's zones")
    old.run_command("init", *SCATTER_OPTIONS)
    old.wait_until_healthy()
    upgrade_under_load(old, new, [old.nodes[zone::3] for zone in range(3)])


def test_mixed_cluster_gives_no_wrong_answer_during_faults(start_old_cluster):
    old, new = start_old_cluster(5, init_options=[*SCATTER_OPTIONS, "--replace-after", "3s"])
    generator = random.Random(1)
    for node in old.nodes[:2]:
        restart_with_binary(old, [node], get_binary_path())
    loads = [ParcelLoad(old, run_seconds=9), ParcelLoad(new, run_seconds=11)]
    recorder = HistoryRecorder(old, new)
    with repeat_in_background(recorder.record_and_check_history,
                              *(load.run_bench for load in loads)):
        wait_until(lambda: all(load.reports for load in loads), "the datasets are loaded")
        handoff_count = new.get_status()["handoffs"]
        for fault in [faults.kill_nodes, faults.pause_nodes, faults.reboot_nodes] * 3:
            nodes = generator.sample(old.nodes, generator.choice([1, 1, 2]))
            with fault(faults.FaultTarget(old, nodes, None, generator)):
                # A restart also moves a node to the other release.
                if fault is faults.kill_nodes:
                    is_old = nodes[0].command[0] == old.binary_path
                    nodes[0].command[0] = new.binary_path if is_old else old.binary_path
                time.sleep(generator.uniform(0.5, 5))
            new.wait_until_healthy()
            assert len(new.get_status()["versions"]) == 2
    assert new.get_status()["handoffs"] > handoff_count
    assert all(load.read_back_records() > 3000 for load in loads)
    # Whichever release coordinates, the hashes of old and new replicas must agree.
    for node in old.nodes:
        new.run_command("verify", "--seeds", node.address)


def test_every_node_goes_back_after_the_new_program_rewrote_its_files(start_old_cluster):
    old, new = start_old_cluster(3, http=True, server_options=["--buffer-memory", "32MiB"],
                                 init_options=["--bucket-capacity", "4MiB"])
    records = make_records("a", 2000, 1000)
    import_records(old, records)
    for node in old.nodes:
        restart_with_binary(old, [node], get_binary_path())
    # Its directory is entirely the new program's, and its replicas come from snapshots.
    added_node = new.add_node()
    new.wait_until_healthy()
    for round_number in range(3):  # Overwrites leave overlapping runs, which need a compaction.
        overwritten = make_records("b", 12000, 1000)
        overwritten[0]["value"] = str(round_number)
        new.run_command("erase-range", "--prefix", "b0001")
        shuffled = random.Random(round_number).sample(overwritten, len(overwritten))
        new.run_command("import", "-", "--overwrite", input_text=format_json_lines(shuffled))
    records += overwritten
    new.run_command("node", "drain", old.nodes[0].address)
    new.run_command("node", "drain", "--cancel", old.nodes[0].address)
    totals = Counter(new.sum_metrics())
    for name in ["storage_flushed_bytes", "storage_compacted_bytes", "checkpoints",
                 "snapshots_installed"]:
        assert totals[f"rpstore_{name}_total"] > 0, name
    assert any(added_node.data_directory.rglob("*.seg"))
    assert all(node["can_roll_back"] for node in new.get_status()["nodes"])

    # Two go back by the procedure, and two after a crash, with records that only the WAL has.
    for node in old.nodes[:2]:
        restart_with_binary(new, [node], old.binary_path)
    records += make_records("c", 100)
    import_records(new, records[-100:])
    replace_all_binaries(old)
    assert old.get_status()["versions"] == {PREVIOUS_RELEASE: 4}
    assert scan_records(old) == records
    old.run_command("verify")
    totals = Counter(old.sum_metrics())
    assert totals["rpstore_storage_corruptions_total"] == 0
    assert not any("damaged" in node.log_path.read_text() for node in old.nodes)

    replace_all_binaries(new)
    new.run_command("upgrade", "finalize")
    require_finalized(new)
    assert scan_records(old) == records


@pytest.mark.parametrize("command", ["server", "gateway"])
def test_steps_for_going_back_name_every_new_option(command):
    def list_options(binary_path):
        usage = subprocess.check_output([binary_path, command, "--help"], text=True)
        return set(re.findall(r"^ +(?:-\w, ?)?--([\w-]+)", usage, re.MULTILINE))

    guide = (Path(__file__).parents[2] / "docs/guide/upgrade.md").read_text()
    steps = guide.partition("**To go back**")[2].partition("\n## ")[0]
    options = list_options(get_binary_path())
    assert "public-urls" in options
    assert {option for option in options - list_options(get_previous_binary_path())
            if f"`{option}`" not in steps} == set()


def test_finalize_names_old_and_silent_nodes_and_changes_nothing(start_old_cluster):
    old, new = start_old_cluster(5)
    old_node, silent_node, *upgraded_nodes = old.nodes
    for node in [silent_node, *upgraded_nodes]:
        node.command[0] = new.binary_path
        node.restart()
    new.wait_until_healthy()
    silent_node.kill()
    for seed in [old_node, upgraded_nodes[0]]:
        refusal = new.run_command("upgrade", "finalize", "--seeds", seed.address, check=False)
        assert refusal.returncode == 3
        assert [node for node in old.nodes if node.address in refusal.stderr] == old.nodes[:2]
    assert all(read_identity_versions(node) == {REVERSIBLE_VERSION} for node in old.nodes)
    status = new.run_command("status", "--seeds", upgraded_nodes[0].address).stdout
    assert "Versions 0.7.0 on 1, 0.8.0 on 3; cluster version 0.7\n" in status

    # Neither a dead node nor a removed one counts.
    new.run_command("node", "remove", "--dead", silent_node.address)
    new.run_command("node", "remove", old_node.address)
    new.run_command("upgrade", "finalize", "--seeds", upgraded_nodes[0].address)
    repetition = new.run_command("upgrade", "finalize", "--seeds", upgraded_nodes[1].address)
    assert "nothing changed" in repetition.stdout


def test_finalized_cluster_refuses_old_nodes_and_serves_old_clients(cluster):
    old = use_binary(cluster, get_previous_binary_path())
    wait_until(lambda: all(read_identity_versions(node) == {FINALIZED_VERSION}
                           for node in cluster.nodes), "the nodes have saved the version")
    require_finalized(cluster)
    records = make_records("a", 1000)
    import_records(old, records)
    old.run_command("backup", cluster.directory / "backup")
    assert scan_records(old) == records

    old_node = old.add_node()
    wait_until(lambda: "needs release 0.8 or later" in old_node.log_path.read_text(),
               "the old node logs the refusal")
    assert len(cluster.get_status()["nodes"]) == 3
    require_old_program_refused(cluster.nodes[0])

    # The refused node joins once it is upgraded, and so does a further event loop.
    for node in [old_node, cluster.nodes[1]]:
        node.command[0] = cluster.binary_path
        node.command += ["--threads", 2]
        node.restart()
    cluster.wait_until_healthy()
    wait_until(lambda: all(read_identity_versions(node) == {FINALIZED_VERSION}
                           for node in cluster.nodes), "the new event loops have saved the version")
    assert scan_records(old) == records


@pytest.mark.parametrize("coordinator_index", [0, 1], ids=["old", "new"])
def test_init_among_mixed_nodes_leaves_the_cluster_unfinalized(start_old_cluster,
                                                               coordinator_index):
    old, new = start_old_cluster(3, initialize=False)
    for node in old.nodes[1:]:
        node.command[0] = new.binary_path
        node.restart()
    new.run_command("init", "--seeds", old.nodes[coordinator_index].address)
    new.wait_until_healthy()
    new.run_command("put", "key", "value")
    assert "cluster version 0.7" in new.run_command("status", "--seeds",
                                                    old.nodes[1].address).stdout
    replace_all_binaries(old)
    assert scan_records(old) == [{"key": "key", "value": "value"}]


def crash_all_nodes(cluster):
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_healthy()


def test_finalize_survives_a_crash_at_each_step(start_old_cluster):
    old, new = start_old_cluster(3, init_options=SCATTER_OPTIONS,
                                 server_options=["--threads", 2])
    records = make_records("a", 3000)
    import_records(old, records)
    replace_all_binaries(new)
    blocked_node, prepared_node = old.nodes[:2]
    # A directory in place of its temporary file keeps a node from saving its next stage.
    obstacles = [path.with_suffix(".tmp") for path in blocked_node.data_directory.rglob("identity")]
    for path in obstacles:
        path.mkdir()

    # Some nodes are prepared.
    command = new.start_command("upgrade", "finalize")
    wait_until(lambda: all(read_identity_versions(node) == {PREPARED_VERSION}
                           for node in old.nodes[1:]), "two nodes are prepared")
    command.kill()
    crash_all_nodes(new)
    assert "upgrade_interrupted" in list_problem_kinds(new)
    assert not new.get_status()["upgrade_finalized"]
    failure = new.run_command("upgrade", "finalize", "--timeout", "4s", check=False)
    assert failure.returncode == 3
    assert f"{blocked_node.address} (" in failure.stderr and "identity.tmp" in failure.stderr
    require_old_program_refused(prepared_node)
    new.wait_until_healthy()
    restart_with_binary(new, [blocked_node], old.binary_path)
    assert scan_records(old) == records
    new.run_command("verify")
    restart_with_binary(new, [blocked_node], new.binary_path)

    # The version is published, but one node cannot save it.
    late_obstacle = prepared_node.data_directory / "identity.tmp"
    late_obstacle.mkdir()
    for path in obstacles:
        path.rmdir()
    command = new.start_command("upgrade", "finalize")
    wait_until(lambda: read_identity_versions(blocked_node) == {FINALIZED_VERSION},
               "the version is published")
    command.kill()
    assert PREPARED_VERSION in read_identity_versions(prepared_node)
    crash_all_nodes(new)
    assert scan_records(old) == records
    require_old_program_refused(blocked_node)
    late_obstacle.rmdir()
    new.wait_until_healthy()

    # The command has completed.
    new.run_command("upgrade", "finalize")
    crash_all_nodes(new)
    require_finalized(new)
    assert scan_records(old) == records


@pytest.mark.parametrize("coordinator_index", [0, 1], ids=["old", "new"])
def test_operator_commands_and_a_forced_recovery_keep_the_way_back(start_old_cluster, tmp_path,
                                                                   coordinator_index):
    certificates = issue_certificates(tmp_path / "tls", ["node", "admin"])
    old, new = start_old_cluster(7, server_options=["--tls-dir", certificates["node"]],
                                 client_options=["--tls-dir", certificates["admin"]])
    records = make_records("a", 1000)
    import_records(old, records)
    for node in old.nodes[1::2]:
        restart_with_binary(old, [node], new.binary_path)
    coordinator = old.nodes[coordinator_index]
    views = [old, new]
    for view, period in zip(views, ["3650d", "3000d"]):
        view.run_command("config", "set", "retention", period, "--seeds", coordinator.address)
    drained_node = next(node for node in old.find_replicas("a") if node is not coordinator)
    new.run_command("node", "drain", drained_node.address, "--seeds", coordinator.address)
    old.run_command("node", "drain", "--cancel", drained_node.address)
    new.wait_until_healthy()

    lost_nodes = [node for node in old.find_replicas("a") if node is not coordinator][-2:]
    for node in lost_nodes:
        node.kill()
    for command in (["node", "remove", "--dead", *(node.address for node in lost_nodes),
                     *new.make_power_off_options(lost_nodes)], ["repair"]):
        new.run_command(*command, "--accept-data-loss", "--seeds", coordinator.address)
        new.wait_until_healthy()
    for index, view in enumerate(views):
        view.run_command("backup", tmp_path / f"backup{index}")
    replace_all_binaries(old)
    assert scan_records(old) == records
    old.run_command("erase-range", "--prefix", "a")
    old.run_command("restore", tmp_path / "backup1")
    assert scan_records(new) == records
    old.run_command("verify")


def test_http_api_of_either_release_serves_the_replicas_of_the_other(start_old_cluster):
    old, new = start_old_cluster(3, http=True)
    gateways = [new.add_node(), old.nodes[0]]
    new.wait_until_healthy()
    for index, (writer, reader) in enumerate([gateways, gateways[::-1]]):
        path = f"/v1/record?key=key{index}"
        urlopen(f"http://{writer.http_address}{path}", b"value").close()
        with urlopen(f"http://{reader.http_address}{path}") as response:
            assert json.load(response)["value"] == "value"
        with urlopen(f"http://{reader.http_address}/v1/status") as response:
            assert json.load(response)["versions"] == {PREVIOUS_RELEASE: 3, "0.8.0": 1}


def post_with_deadline(node):
    """Returns the HTTP status and the body of the response."""
    url = f"http://{node.http_address}/v1/record?key=key&deadline=9999-01-01T00:00:00Z"
    try:
        with urlopen(url, b"value") as response:
            return response.status, json.load(response)
    except HTTPError as error:
        return error.code, json.load(error)


def test_features_of_the_previous_release_stay_enabled(start_old_cluster):
    old, new = start_old_cluster(5, http=True)
    gateway = new.add_node()
    restart_with_binary(old, old.nodes[:1], new.binary_path)
    wait_until(lambda: post_with_deadline(gateway)[0] != 503, "the gateway has joined")
    assert post_with_deadline(gateway) == (200, {"key": "key"})
    wait_until(lambda: {node.get("lease") for node in new.get_status()["nodes"]} == {"held"},
               "nodes of both releases hold a lease")
    for seed in old.nodes[:2]:
        status = json.loads(new.run_command("status", "--json", "--seeds", seed.address).stdout)
        assert status["cluster_version"] == "0.7" and "seeds" in status
        assert not new.run_command("copies", "list", "--seeds", seed.address).stderr
        new.run_command("compact", "--all", "--seeds", seed.address)


def test_programs_of_both_releases_continue_one_cursor(start_old_cluster, tmp_path):
    old, new = start_old_cluster(3)

    def require_only_new_change(view, key):
        view.run_command("put", key, "value")
        output = view.run_command("changes", "--cursor-file", tmp_path / "cursor").stdout
        assert [json.loads(line)["key"] for line in output.splitlines()] == [key]

    require_only_new_change(old, "before")
    for node, view in zip(old.nodes, [new, old, new]):
        restart_with_binary(old, [node], new.binary_path)
        require_only_new_change(view, f"during{node.index}")
    new.run_command("upgrade", "finalize")
    for index, view in enumerate([old, new, old]):
        require_only_new_change(view, f"after{index}")


def test_http_deadline_can_be_retried_on_a_node_that_has_not_joined(start_cluster):
    cluster = start_cluster(http=True, initialize=False)
    cluster.run_command("status", "--seeds", cluster.nodes[0].address)  # Waits until it listens.
    assert post_with_deadline(cluster.nodes[0])[0] == 503
