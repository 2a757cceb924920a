"""`node remove --dead` for nodes that still run, and for nodes that the survivor does not know."""

from collections.abc import Callable

import pytest

from harness import CLIENTS, Cluster, NamespaceNetwork, get_binary_path, wait_until
from previous_release import get_previous_binary_path


@pytest.mark.skipif(not NamespaceNetwork.is_permitted(), reason="requires user namespaces")
def test_nodes_that_only_the_command_line_reaches_are_not_declared_dead(
        start_cluster: Callable[..., Cluster]) -> None:
    network = NamespaceNetwork()
    cluster = start_cluster(network=network)
    cluster.run_command("put", "key", "value")
    network.partition([0], [1, 2])
    isolated_addresses = [node.address for node in cluster.nodes[1:]]
    removal = ["node", "remove", "--dead", "--accept-data-loss", *isolated_addresses,
               "--seeds", cluster.nodes[0].address]

    refusal = cluster.run_command(*removal, check=False)
    assert refusal.returncode == 2 and "stop it first" in refusal.stderr
    for node in cluster.nodes[1:]:
        node.kill()

    def is_refused_without_power_off() -> bool:
        result = cluster.run_command(*removal, check=False)
        assert result.returncode in (2, 3), result
        return "No membership lease stops" in result.stderr

    wait_until(is_refused_without_power_off, "the majority must be powered off")
    assert "--remaining-nodes" in cluster.run_command(*removal, "--powered-off", check=False).stderr
    refusal = cluster.run_command(*removal, "--powered-off", "--remaining-nodes", 2, check=False)
    assert refusal.returncode == 2 and "the cluster knows 1 " in refusal.stderr
    cluster.run_command(*removal, "--powered-off", "--remaining-nodes", 1)


@pytest.mark.skipif(not NamespaceNetwork.is_permitted(), reason="requires user namespaces")
def test_recovery_waits_for_a_seed_that_the_survivor_does_not_know(
        start_cluster: Callable[..., Cluster]) -> None:
    network = NamespaceNetwork()
    cluster = start_cluster(network=network)
    *lost_nodes, survivor = cluster.nodes
    survivor.kill()
    successor = cluster.add_node()
    wait_until(lambda: cluster.get_status()["nodes_up"] == 3, "the successor has joined")
    for node in lost_nodes:
        node.kill()
    network.partition([survivor.index], [successor.index])
    survivor.start()
    wait_until(lambda: cluster.run_command("config", "get", "--seeds", survivor.address,
                                           check=False).returncode == 0, "the survivor answers")

    def is_refused_by_survivor() -> bool:
        result = cluster.run_command(
            "node", "remove", "--dead", "--accept-data-loss",
            *(node.address for node in lost_nodes),
            "--seeds", f"{survivor.address},{successor.address}", check=False)
        # The successor may run the command instead, and then waits for the survivor.
        assert result.returncode in (2, 3), result
        return f"is running at {successor.address}" in result.stderr

    wait_until(is_refused_by_survivor, "the survivor has refused the recovery", 300)


@pytest.mark.skipif(not NamespaceNetwork.is_permitted(), reason="requires user namespaces")
def test_dead_pair_that_keeps_running_stops_before_its_range_is_recovered(
        start_cluster: Callable[..., Cluster]) -> None:
    network = NamespaceNetwork()
    cluster = start_cluster(5, network=network, server_options=["--threads", 2])
    cluster.wait_until_groups_are_founded()
    cluster.run_command("put", "key", "old")
    wait_until(lambda: all(node["lease"] == "held" for node in cluster.get_status()["nodes"]),
               "every node has a lease")
    pair = cluster.find_replicas("key")[:2]
    pair_hosts = [node.index for node in pair]
    others = [node for node in cluster.nodes if node not in pair]
    other_hosts = [node.index for node in others]
    other_seeds = ["--seeds", ",".join(node.address for node in others)]
    pair_seeds = ["--seeds", ",".join(node.address for node in pair)]
    network.partition(pair_hosts, [*other_hosts, CLIENTS])

    def run_on_majority(*arguments: object) -> bool:
        return cluster.run_command(*arguments, *other_seeds, check=False).returncode == 0

    # The statement is false. It is needed since the new pair has not published its lease quorums.
    wait_until(lambda: run_on_majority("node", "remove", "--dead", "--accept-data-loss",
                                       *(node.address for node in pair),
                                       *cluster.make_power_off_options(pair)),
               "the pair is dead", 120)
    wait_until(lambda: run_on_majority("put", "key", "new"), "the range is recovered", 120)
    network.reconnect(pair_hosts, [CLIENTS])
    network.partition(other_hosts, [CLIENTS])
    assert cluster.run_command("get", "key", *pair_seeds, check=False).stdout == ""
    assert cluster.run_command("put", "key", "lost", *pair_seeds, check=False).returncode != 0
    assert "membership lease" in cluster.run_command("status", *pair_seeds, check=False).stdout
    for node in pair:
        node.kill()


def test_seed_of_the_previous_release_needs_the_power_off_options(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(binary_path=get_previous_binary_path())
    survivor, *lost_nodes = cluster.nodes
    for node in lost_nodes:
        node.kill()
    cluster.binary_path = get_binary_path()
    removal = ["node", "remove", "--dead", "--accept-data-loss", "--seeds", survivor.address,
               *(node.address for node in lost_nodes)]
    assert "--powered-off" in cluster.run_command(*removal, check=False).stderr
    removal += ["--powered-off", "--remaining-nodes"]
    assert "knows 1 " in cluster.run_command(*removal, "9", check=False).stderr
    cluster.run_command(*removal, "1")


def test_option_turns_the_lease_off(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(server_options=["--no-membership-lease"])
    assert {node["lease"] for node in cluster.get_status()["nodes"]} == {"disabled"}
