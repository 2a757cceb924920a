"""`node remove --dead` for nodes that still run."""

from collections.abc import Callable

import pytest

from harness import Cluster, NamespaceNetwork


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
    cluster.run_command(*removal)
