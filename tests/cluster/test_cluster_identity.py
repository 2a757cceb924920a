"""Clients and nodes stay with their own cluster, and follow a node to a new address."""

import json
import shutil
import subprocess
from urllib.request import Request, urlopen

import pytest

from harness import wait_until


def test_seed_of_another_cluster_gets_no_request(start_cluster):
    cluster, other = start_cluster(), start_cluster()
    other.run_command("put", "key", "other")
    addresses = [other.nodes[0].address, cluster.nodes[0].address, cluster.nodes[1].address]
    seeds = ",".join(addresses)
    for index in range(15):
        cluster.run_command("put", "key", index, "--seeds", seeds)
        assert cluster.run_command("get", "key", "--seeds", seeds).stdout.strip() == str(index)

    cluster_id, other_id = (each.get_status()["cluster_id"] for each in (cluster, other))
    pinned = cluster.run_command("get", "key", "--seeds", seeds, "--cluster-id", other_id)
    assert pinned.stdout.strip() == "other"
    for options in (["--seeds", ",".join(addresses[:2])], ["--cluster-id", other_id]):
        result = cluster.run_command("put", "key", "refused", *options, check=False)
        assert result.returncode == 2
        assert cluster_id in result.stderr and other_id in result.stderr


def test_one_seed_suffices_for_an_inspection_under_another_spelling(cluster):
    for node in cluster.nodes:
        node.kill()
        node.command[node.command.index("--join") + 1] = cluster.seeds.replace("127.0.0.1",
                                                                               "localhost")
        node.command += ["--advertise", node.address.replace("127.0.0.1", "localhost")]
    for node in cluster.nodes[:2]:
        node.start()
    seeds = f"{cluster.nodes[0].address}, {cluster.nodes[2].address}"
    cluster.run_command("config", "get", "--seeds", seeds, "--timeout", "30s")


def test_one_seed_with_the_id_suffices_after_the_other_has_moved(start_cluster):
    cluster = start_cluster(http=True)
    node = cluster.add_node()  # Its address is no --join address.
    cluster.wait_until_healthy()
    seeds = f"{cluster.nodes[0].address},{node.address}"
    node.kill()
    node.address, node.http_address = node.http_address, None
    node.start()
    cluster.wait_until_healthy()
    cluster_id = cluster.get_status()["cluster_id"]
    cluster.run_command("put", "key", "value", "--seeds", f"{cluster_id}@{seeds}",
                        "--timeout", "30s")
    # Without the id, a client of another cluster would receive the same answers.
    result = cluster.run_command("put", "key", "value", "--seeds", seeds, check=False)
    assert result.returncode == 3 and "ID@HOST:PORT" in result.stderr


def test_foreign_seed_is_not_confirmed_by_an_address_that_its_cluster_has_released(start_cluster):
    cluster, other = start_cluster(), start_cluster()
    cluster.run_command("put", "key", "own")
    other.run_command("put", "key", "other")
    moved = cluster.nodes[2]
    for node in (other.nodes[2], moved):
        node.kill()
    moved.address = other.nodes[2].address
    moved.start()
    cluster.wait_until_healthy()
    cluster_id = cluster.get_status()["cluster_id"]
    own_seeds = [cluster.nodes[0], moved]
    seeds = ",".join(node.address for node in [other.nodes[0], *own_seeds])
    for node in own_seeds:
        node.pause()
    results = [cluster.run_command("get", "key", "--seeds", prefix + seeds, check=False)
               for prefix in ("", f"{cluster_id}@")]
    two_seeds = ["--seeds", f"{other.nodes[0].address},{moved.address}", "--timeout", "2s"]
    results += [cluster.run_command(*command, *two_seeds, check=False)
                for command in (["get", "key"], ["config", "set", "retention", "3650d"])]
    for node in own_seeds:
        node.resume()
    assert [(result.returncode, result.stdout) for result in results] == [(3, "")] * 4
    assert all("ID@HOST:PORT" in results[index].stderr for index in (0, 2, 3))
    cluster.wait_until_healthy()
    assert cluster.run_command("get", "key", "--seeds", seeds).stdout.strip() == "own"
    assert other.get_status()["settings"]["retention"] == "none"


def test_printed_seeds_name_the_cluster_for_clients_and_nodes(start_cluster):
    cluster, other = start_cluster(), start_cluster()
    status = cluster.get_status()
    seeds = status["seeds"]
    assert seeds == f"{status['cluster_id']}@{','.join(sorted(cluster.seeds.split(',')))}"
    assert seeds in cluster.run_command("status").stdout
    assert seeds in cluster.run_command("init").stdout
    cluster.seeds = seeds
    cluster.run_command("put", "key", "value")
    cluster.add_node()
    cluster.wait_until_healthy()

    foreign_seeds = f"{status['cluster_id']}@{other.seeds}"
    assert cluster.run_command("get", "key", "--seeds", foreign_seeds, check=False).returncode == 2
    cluster.seeds = foreign_seeds
    node = cluster.add_node()
    wait_until(lambda: "--join names cluster" in node.get_process().read_log()
               or other.get_status()["nodes_up"] > 3, "the node has met the other cluster")
    assert {other.get_status()["nodes_up"] for _ in range(10)} == {3}


def test_init_creates_no_cluster_while_its_cluster_file_exists(start_cluster, tmp_path):
    cluster = start_cluster(initialize=False)
    path = tmp_path / "rpstore.cluster"
    cluster.run_command("init", "--cluster-file", path)
    seeds = path.read_text()
    cluster.run_command("put", "key", "value", "--seeds", seeds)
    assert "already" in cluster.run_command("init", "--cluster-file", path).stdout
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.wipe_disk()
        node.start()
    damaged_path = tmp_path / "damaged.cluster"
    damaged_path.write_text("")
    for options in (["--cluster-file", path], ["--seeds", seeds], ["--cluster-file", damaged_path]):
        result = cluster.run_command("init", *options, "--timeout", "4s", check=False)
        assert result.returncode != 0 and not cluster.get_status()["initialized"]
    assert path.read_text() == seeds
    path.unlink()
    cluster.run_command("init", "--cluster-file", path)
    assert path.read_text() != seeds


def test_init_creates_no_cluster_on_nodes_with_a_cluster_id_file(start_cluster, tmp_path):
    path = tmp_path / "cluster-id"
    cluster = start_cluster(server_options=["--cluster-id-file", path])
    wait_until(lambda: path.exists() and path.read_text().strip()
               == cluster.get_status()["cluster_id"], "the id is saved")

    def restart_empty_and_initialize():
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.wipe_disk()
            node.start()
        return cluster.run_command("init", "--cluster-file", "none", "--timeout", "20s",
                                   check=False)

    refusal = restart_empty_and_initialize()
    assert refusal.returncode != 0 and str(path) in refusal.stderr
    assert not cluster.get_status()["initialized"]
    path.unlink()
    assert restart_empty_and_initialize().returncode == 0


def test_paused_node_that_names_a_cluster_prevents_init(start_cluster):
    cluster = start_cluster(initialize=False)
    wait_until(lambda: cluster.get_status()["nodes_up"] == 3, "the seeds have met")
    seeds = cluster.seeds
    cluster.seeds = f"{'1' * 16}@{seeds}"
    node = cluster.add_node()
    cluster.seeds = seeds
    wait_until(lambda: "is in no cluster" in node.get_process().read_log()
               or cluster.get_status()["nodes_up"] > 3, "the node has met the others")
    node.pause()
    result = cluster.run_command("init", "--timeout", "8s", check=False)
    node.resume()
    assert result.returncode != 0 and f"{node.address} waits to join" in result.stderr
    assert [entry["address"] for entry in cluster.get_status()["nodes"]].count(node.address) == 0

    node.kill()
    node.command[node.command.index("--join") + 1] = seeds
    node.start()
    cluster.run_command("init")
    cluster.wait_until_healthy()


def run_init(cluster, directory, seeds, timeout="60s"):
    """Runs `init` in `directory` with the default cluster file."""
    command = cluster.make_client_command(["init", "--seeds", seeds, "--timeout", timeout])
    command.remove("RPSTORE_CLUSTER_FILE=none")
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=180)


def test_default_cluster_file_guards_only_its_own_nodes(start_cluster, tmp_path):
    staging, production = start_cluster(4, initialize=False), start_cluster(initialize=False)
    directory = tmp_path / "operator"
    directory.mkdir()
    for cluster in staging, production, staging:
        assert run_init(cluster, directory, cluster.nodes[0].address).returncode == 0
    cluster_ids = [cluster.get_status()["cluster_id"] for cluster in (staging, production)]
    paths = [directory / f"rpstore-{cluster_id}.cluster" for cluster_id in cluster_ids]
    assert sorted(directory.iterdir()) == sorted(paths)
    for cluster_id, path in zip(cluster_ids, paths):
        assert cluster_id in staging.run_command("status", "--seeds", path.read_text()).stdout

    for node in staging.nodes:
        node.kill()
    for node in staging.nodes:
        node.wipe_disk()
        node.start()
    wait_until(lambda: staging.get_status()["nodes_up"] == 4, "the empty nodes have met")
    # At least one of the nodes is absent from the file, or named there by another spelling.
    for node in staging.nodes:
        result = run_init(staging, directory, node.address.replace("127.0.0.1", "localhost"), "3s")
        assert result.returncode != 0 and paths[0].name in result.stderr
    assert not staging.get_status()["initialized"]
    paths[0].unlink()
    assert run_init(staging, directory, staging.seeds).returncode == 0


def test_default_cluster_file_has_the_seeds_that_init_was_given(start_cluster, tmp_path):
    cluster = start_cluster(initialize=False)
    seed = cluster.nodes[0].address.replace("127.0.0.1", "localhost")
    assert run_init(cluster, tmp_path, seed).returncode == 0
    [path] = tmp_path.glob("rpstore-*.cluster")
    assert path.read_text() == f"{cluster.get_status()['seeds']},{seed}\n"


def test_python_client_can_pin_its_cluster(cluster, rpstore):
    cluster_id = cluster.get_status()["cluster_id"]
    rpstore.Client(cluster.seeds, cluster_id=cluster_id).put("key", "value")
    with pytest.raises(rpstore.InvalidArgumentError, match=cluster_id):
        rpstore.Client(cluster.seeds, cluster_id="1" * 16).get("key")
    with pytest.raises(rpstore.InvalidArgumentError, match="hexadecimal"):
        rpstore.Client(cluster.seeds, cluster_id="production")


def test_python_client_takes_the_id_from_its_seeds_and_no_empty_default(cluster, rpstore,
                                                                        monkeypatch):
    seeds = cluster.get_status()["seeds"]
    monkeypatch.setenv("RPSTORE_SEEDS", seeds)
    rpstore.Client().put("key", "value")
    assert rpstore.Client(seeds.split(",")).get("key") == b"value"
    with pytest.raises(rpstore.InvalidArgumentError, match="expected cluster"):
        rpstore.Client(f"{'1' * 16}@{cluster.seeds}").get("key")
    for name in "seeds", "tls_dir", "cluster_id":
        with pytest.raises(rpstore.InvalidArgumentError, match=name):
            rpstore.Client(**{name: ""})
        with monkeypatch.context() as context:
            context.setenv(f"RPSTORE_{name.upper()}", "")
            with pytest.raises(rpstore.InvalidArgumentError, match=name.upper()):
                rpstore.Client()


def remove_join_option(node):
    index = node.command.index("--join")
    del node.command[index:index + 2]


def test_empty_node_at_a_dead_address_is_not_absorbed(cluster):
    node = cluster.nodes[2]
    node.kill()
    node.wipe_disk()
    remove_join_option(node)
    node.start()
    wait_until(lambda: "does not join cluster" in node.get_process().read_log(),
               "the node refuses the cluster")
    own_status = json.loads(cluster.run_command("status", "--json", "--seeds", node.address).stdout)
    assert not own_status["initialized"]
    assert {cluster.get_status()["nodes_up"] for _ in range(10)} == {2}
    cluster.run_command("put", "key", "value")


def test_node_without_a_join_list_takes_part_in_an_init_on_another_node(start_cluster):
    cluster = start_cluster(initialize=False)
    remove_join_option(cluster.nodes[0])
    cluster.nodes[0].restart()
    cluster.run_command("init", "--seeds", cluster.nodes[1].address)
    cluster.wait_until_healthy()
    cluster.run_command("put", "key", "value", "--seeds", cluster.nodes[0].address,
                        "--cluster-id", cluster.get_status()["cluster_id"])


def test_new_event_loops_join_the_cluster_of_their_process(start_cluster):
    cluster, other = start_cluster(), start_cluster()
    node = cluster.nodes[2]
    node.stop()
    remove_join_option(node)
    node.command += ["--join", ",".join(seed.address for seed in other.nodes), "--threads", 8]
    node.start()
    wait_until(lambda: len(other.get_status()["nodes"]) > 3
               or sum(entry["threads"] for entry in cluster.get_status()["nodes"]) == 10,
               "the new event loops have joined a cluster")
    assert len(other.get_status()["nodes"]) == 3


def test_copied_data_directory_is_named_in_the_log_and_in_status(cluster):
    original, copy = cluster.nodes[2], cluster.add_node()
    copy.kill()
    shutil.rmtree(copy.data_directory, ignore_errors=True)
    original.pause()
    shutil.copytree(original.data_directory, copy.data_directory)
    original.resume()
    copy.start()
    wait_until(lambda: cluster.get_status()["duplicate_nodes"], "status lists the duplicate")
    [duplicate] = cluster.get_status()["duplicate_nodes"]
    assert sorted(duplicate["addresses"]) == sorted([original.address, copy.address])
    assert f"Duplicate node id {duplicate['id']}" in cluster.run_command("status").stdout
    assert f"duplicate node id {duplicate['id']}" in original.get_process().read_log()

    copy.kill()
    assert "another process has run with the id" in original.wait_for_failure().splitlines()[-1]
    original.start()
    wait_until(lambda: not cluster.get_status()["groups_under_replicated"], "the original is back")


@pytest.mark.parametrize("is_swap", [True, False])
def test_open_and_new_clients_follow_nodes_to_other_addresses(start_cluster, is_swap):
    cluster = start_cluster(5, http=True, init_options=["--bucket-capacity", "16KiB",
                                                        "--placement", "scatter"])
    cluster.wait_until_groups_are_founded()
    keys = [f"key{index:03}" for index in range(100)]

    def put_with_open_client():
        """A node's HTTP server keeps one client for its whole life."""
        for key in keys:
            url = f"http://{cluster.nodes[0].http_address}/v1/record?key={key}"
            urlopen(Request(url, data=b"v" * 2000, method="PUT")).close()

    def count_forwards_of_puts():
        initial_count = cluster.sum_metrics()["rpstore_forwards_total"]
        put_with_open_client()
        return cluster.sum_metrics()["rpstore_forwards_total"] - initial_count

    wait_until(lambda: count_forwards_of_puts() == 0, "the client knows every leader")
    first, second = cluster.nodes[3:]
    for node in (first, second):
        node.stop()
    if is_swap:
        first.address, second.address = second.address, first.address
    else:
        first.address, first.http_address = first.http_address, first.address
    for node in (first, second):
        node.start()
    cluster.wait_until_healthy()

    wait_until(lambda: all(node["leaders"] >= 2 for node in cluster.get_status()["nodes"]
                           if node["address"] == first.address), "the moved node leads groups")
    wait_until(lambda: count_forwards_of_puts() == 0, "the client reaches every leader again", 20)
    expected_replicas = {group["id"]: sorted(group["replicas"])
                         for group in cluster.get_status()["group_details"]}
    for key in keys[::5]:
        cluster.run_command("put", key, "value")
        location = json.loads(cluster.run_command("locate", key, "--json").stdout)
        assert sorted(location["replicas"]) == expected_replicas[location["group"]]
