"""Faults for a running cluster. Each is a context manager that ends the fault on exit."""

import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass

from harness.cluster import Cluster
from harness.network import CLIENTS, NamespaceNetwork
from harness.node import Node


@dataclass(frozen=True)
class FaultTarget:
    cluster: Cluster
    nodes: list[Node]
    network: NamespaceNetwork | None
    generator: random.Random


Fault = Callable[[FaultTarget], AbstractContextManager[None]]


@contextmanager
def _apply_to_nodes(target: FaultTarget, begin: Callable[[Node], None],
                    end: Callable[[Node], None]) -> Iterator[None]:
    for node in target.nodes:
        begin(node)
    yield
    for node in target.nodes:
        end(node)


def kill_nodes(target: FaultTarget) -> AbstractContextManager[None]:
    return _apply_to_nodes(target, Node.kill, Node.start)


def stop_nodes(target: FaultTarget) -> AbstractContextManager[None]:
    return _apply_to_nodes(target, Node.stop, Node.start)


def pause_nodes(target: FaultTarget) -> AbstractContextManager[None]:
    return _apply_to_nodes(target, Node.pause, Node.resume)


@contextmanager
def reboot_nodes(target: FaultTarget) -> Iterator[None]:
    with kill_nodes(target):
        for node in target.nodes:
            node.delete_witness()
        yield


@contextmanager
def wipe_disk(target: FaultTarget) -> Iterator[None]:
    [node] = target.nodes
    with kill_nodes(target):
        node.wipe_disk()
        yield


@contextmanager
def roll_back_disk(target: FaultTarget) -> Iterator[None]:
    """Restores a copy of the disk after the node has acknowledged newer writes."""
    [node] = target.nodes
    copy_directory = node.data_directory.with_suffix(".copy")
    with kill_nodes(target):
        shutil.copytree(node.data_directory, copy_directory)
    time.sleep(target.generator.uniform(1, 3))
    with wipe_disk(target):
        copy_directory.rename(node.data_directory)
        yield


@contextmanager
def partition_network(target: FaultTarget) -> Iterator[None]:
    """Cuts the nodes off from the other nodes, some of them, the clients, or everything."""
    assert target.network
    inside = [node.index for node in target.nodes]
    others = [node.index for node in target.cluster.nodes if node not in target.nodes]
    outside = target.generator.choice([others, others[::2], [CLIENTS], [*others, CLIENTS]])
    sources, destinations = target.generator.sample([inside, outside], 2)
    target.network.partition(sources, destinations, one_way=target.generator.random() < 0.4)
    yield
    target.network.heal()


FAULTS: dict[str, Fault] = {
    "kill": kill_nodes,
    "stop": stop_nodes,
    "pause": pause_nodes,
    "reboot": reboot_nodes,
    "wipe": wipe_disk,
    "rollback": roll_back_disk,
    "partition": partition_network,
}

# These destroy acknowledged writes, which a group tolerates on one replica at a time.
DISK_FAULTS = {"wipe", "rollback"}


def can_overlap(first_name: str, second_name: str) -> bool:
    """Returns whether a group must heal by itself if the faults hit two of its replicas.

    A rebooted replica cannot prove its disk current without both other members. If one of them
    is lost for good, the group waits for `node remove --dead --accept-data-loss`, by design.
    """
    return second_name not in DISK_FAULTS and (first_name, second_name) != ("wipe", "reboot")
