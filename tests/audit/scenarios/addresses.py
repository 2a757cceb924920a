"""Scenarios in which an address leads to another node, or to another cluster."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from audit.injector import Injector
from harness import Cluster, Node, faults


def change_address(injector: Injector) -> None:
    """The leader restarts on a new port, and later on its old one."""
    node = injector.find_replicas()[0]
    for address in (injector.get_network().allocate_address(node.index), node.address):
        with injector.require_success():
            with injector.inject_fault(faults.kill_nodes, node):
                node.address = address
            injector.cluster.wait_until_healthy()
            injector.sleep_randomly()


def swap_addresses(injector: Injector) -> None:
    cluster, leader = injector.cluster, injector.find_replicas()[0]
    other_node = injector.generator.choice(injector.list_other_nodes(leader))
    with injector.inject_fault(faults.kill_nodes, leader, other_node):
        _swap_hosts(leader, other_node)
        cluster.nodes.sort(key=lambda node: node.index)
    cluster.wait_until_healthy()
    with injector.require_success():
        injector.sleep_randomly()
    time.sleep(5)  # A request that cannot find its node times out before the next fault.


def use_foreign_seed(injector: Injector) -> None:
    """One of three seeds is in another cluster. With a pinned cluster id, three of four are."""
    cluster = injector.cluster
    with _run_foreign_cluster(injector) as foreign_cluster, injector.require_success():
        failed_node, *seed_nodes = injector.generator.sample(cluster.nodes, 3)
        seeds = ",".join(node.address for node in [foreign_cluster.nodes[0], *seed_nodes])
        with (injector.run_recorder("without-http", "--seeds", seeds),
              injector.run_recorder(
                  "without-http", "--seeds", f"{foreign_cluster.seeds},{seed_nodes[0].address}",
                  environment=[f"RPSTORE_CLUSTER_ID={cluster.get_status()['cluster_id']}"])):
            time.sleep(1)
            with injector.inject_fault(faults.kill_nodes, failed_node):
                injector.sleep_randomly()


def replace_by_foreign_node(injector: Injector) -> None:
    """A node of another cluster takes the address of the killed leader."""
    with _run_foreign_cluster(injector) as foreign_cluster, injector.require_success():
        leader, foreign_node = injector.find_replicas()[0], foreign_cluster.nodes[0]
        with injector.inject_fault(faults.kill_nodes, leader):
            with injector.inject_fault(faults.kill_nodes, foreign_node):
                foreign_node.address, foreign_node.wrapper = leader.address, leader.wrapper
            time.sleep(1)
            injector.sleep_randomly()
            foreign_node.kill()


def _swap_hosts(first: Node, second: Node) -> None:
    for name in ("index", "address", "http_address", "wrapper"):
        vars(first)[name], vars(second)[name] = vars(second)[name], vars(first)[name]


@contextmanager
def _run_foreign_cluster(injector: Injector) -> Iterator[Cluster]:
    """It must receive no record and no node."""
    with injector.run_second_cluster() as cluster:
        yield cluster
        assert not cluster.run_command("scan", "--format", "jsonl").stdout
        assert len(cluster.get_status()["nodes"]) == len(cluster.nodes)
