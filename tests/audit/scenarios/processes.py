"""Scenarios in which whole nodes fail."""

import time

from audit.checker import Interval
from audit.history import WIDE_KEY_COUNT, format_wide_key
from audit.injector import Injector
from audit.probes import ProbeCounter
from harness import Node, faults, wait_until


def fail_leader(fault: faults.Fault, injector: Injector) -> None:
    _fail_node(fault, injector, injector.find_replicas()[0])


def fail_followers(fault: faults.Fault, injector: Injector) -> None:
    """Fails each in turn. The second one is then the follower that receives entries at once."""
    for follower in injector.find_replicas()[1:]:
        _fail_node(fault, injector, follower)
        injector.cluster.wait_until_healthy()


def fail_relay(fault: faults.Fault, injector: Injector) -> None:
    counter = ProbeCounter(injector.cluster.nodes)
    wait_until(lambda: counter.count_probes()["client.write_relayed"] >= 10,
               "recorded writes pass through a relay")
    _fail_node(fault, injector, max(
        injector.cluster.nodes,
        key=lambda node: counter.count_node_probes(node)["relay.batch_sent"]))


def fail_successive_leaders(fault: faults.Fault, injector: Injector) -> None:
    """A replaced leader answers reads for at most 250 ms, so one fault rarely meets such a read."""
    for _ in range(8):
        with injector.inject_fault(fault, injector.find_replicas()[0]):
            time.sleep(injector.generator.uniform(0.3, 0.8))
        time.sleep(injector.generator.uniform(0.5, 1.5))


def cause_outage(fault: faults.Fault, survivor_count: int, injector: Injector) -> None:
    survivors = injector.find_replicas()[:survivor_count]
    with injector.inject_fault(fault, *injector.list_other_nodes(*survivors)):
        time.sleep(0.2)  # SIGSTOP takes effect asynchronously.
        injector.outages.append(injector.sleep_randomly())


def cause_partial_outage(fault: faults.Fault, injector: Injector) -> None:
    """Makes the last keys unreachable for longer than a timeout, so that scans fail midway."""
    replicas = injector.cluster.find_replicas(format_wide_key(WIDE_KEY_COUNT - 1))[:3]
    with injector.inject_fault(fault, *injector.generator.sample(replicas, 2)):
        time.sleep(7)


def crash_repeatedly(injector: Injector) -> None:
    """Injects further faults during recovery and elections."""
    generator = injector.generator
    for _ in range(8):
        fault = generator.choice([faults.kill_nodes, faults.reboot_nodes, faults.pause_nodes])
        with injector.inject_fault(fault, *generator.sample(injector.cluster.nodes, 2)):
            time.sleep(generator.uniform(0, 0.4))
        time.sleep(generator.uniform(0, 0.3))


def _fail_node(fault: faults.Fault, injector: Injector, node: Node) -> None:
    start = time.monotonic() - 0.4  # Includes requests in flight. The cluster was healthy by then.
    with injector.inject_fault(fault, node):
        injector.single_failures.append(Interval(start, injector.sleep_randomly().end))
