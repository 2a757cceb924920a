"""Scenarios in which an operator runs commands."""

import ast
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager

from audit.checker import Interval
from audit.history import DATA_LOSS, END_KEY, OK, Write
from audit.injector import Injector
from audit.scenarios.imports import import_during_failover
from audit.scenarios.partitions import isolate_nodes
from audit.scenarios.processes import fail_leader
from harness import Node, faults, get_binary_path, wait_until

_RANGE_PATTERN = re.compile(r'\[("[^"]*"), ("[^"]*"|end)\)')
_MAX_REQUEST_SECONDS = 6


def back_up_during_crash(injector: Injector) -> None:
    path = injector.cluster.directory / f"backup-{len(injector.backups)}"
    leader, start = injector.find_replicas()[0], time.monotonic()
    backup = injector.cluster.start_command("backup", path, "--part-size", "64KiB")
    time.sleep(injector.generator.uniform(0, 0.1))
    with injector.inject_fault(faults.kill_nodes, leader):
        backup.wait_for_success()
        injector.backups[path] = Interval(start, time.monotonic())


def upgrade_nodes(injector: Injector) -> None:
    """Fails leaders of the old version, then stops all nodes and starts the current binary.

    The old version also writes a backup, which the current one restores after the run.
    """
    cluster = injector.cluster
    import_during_failover(injector)
    leader_faults: list[faults.Fault] = [faults.kill_nodes, faults.pause_nodes, isolate_nodes]
    for fault in leader_faults * len(cluster.nodes):
        fail_leader(fault, injector)
        cluster.wait_until_healthy()
    back_up_during_crash(injector)
    cluster.wait_until_healthy()
    stop_fault = injector.generator.choice([faults.stop_nodes, faults.kill_nodes])
    with injector.inject_fault(stop_fault, *cluster.nodes):
        assert all(any(cluster.directory.rglob(name)) for name in ("*.wal", "*.seg", "checkpoint"))
        (cluster.directory / "server.toml").write_text(
            (cluster.directory / "upgraded_server.toml").read_text())
        for node in cluster.nodes:
            node.command[0] = get_binary_path()
    old_binary_path, cluster.binary_path = cluster.binary_path, get_binary_path()
    cluster.wait_until_healthy()
    cluster.binary_path = old_binary_path
    old_status = cluster.run_command("status", check=False)
    cluster.binary_path = get_binary_path()
    assert old_status.returncode == 0 or "upgrade" in old_status.stderr, old_status


def drain_leader(injector: Injector) -> None:
    """Neither a second `init` nor a drain may fail a request."""
    cluster = injector.cluster
    address = injector.find_replicas()[0].address
    with injector.require_success():
        cluster.run_command("init")
        cluster.run_command("node", "drain", address, timeout_seconds=120)
    cluster.run_command("node", "drain", "--cancel", address)


def remove_dead_node(injector: Injector) -> None:
    """One replica is lost and another reboots, with a disk that is in fact current."""
    lost_node, rebooted_node = injector.generator.sample(injector.find_replicas(), 2)
    with injector.inject_fault(faults.wipe_disk, lost_node):
        with injector.inject_fault(faults.reboot_nodes, rebooted_node):
            injector.sleep_randomly()
        _declare_dead(injector, lost_node.address)


def recover_from_current_replica(injector: Injector) -> None:
    """Every commit after the first failure needs the survivor, so no write may be lost."""
    first_node, second_node = injector.generator.sample(injector.find_replicas(), 2)
    with _restart_after_removal(injector, first_node, second_node):
        first_node.kill()
        time.sleep(2)
        wait_until(lambda: not injector.cluster.get_status()["groups_unavailable"],
                   "every group has a leader")
        second_node.kill()
        _declare_dead(injector, first_node.address, second_node.address)


def recover_from_stale_replica(injector: Injector) -> None:
    """The survivor misses writes and handoffs. Only ranges that a command prints may lose any."""
    held_until = time.monotonic()
    injector.retry_command("verify")  # Every replica has then applied the earlier writes.
    survivor, *lost_nodes = injector.generator.sample(injector.find_replicas(), 3)
    with _restart_after_removal(injector, *lost_nodes):
        with injector.inject_fault(faults.kill_nodes, survivor):
            injector.sleep_randomly()
            start = time.monotonic()
            for node in lost_nodes:
                node.kill()
        _accept_data_loss(injector, [node.address for node in lost_nodes], start, held_until)


def recover_from_lost_group(injector: Injector) -> None:
    """All three replicas of a group are lost, and `repair` recreates its ranges.

    Restarting three removed nodes violates the precondition of a forced recovery. They must still
    serve nothing if they knew six or more hosts.
    """
    lost_nodes = injector.find_replicas()
    with _restart_after_removal(injector, *lost_nodes):
        start = time.monotonic()
        for node in lost_nodes:
            node.kill()
        _accept_data_loss(injector, [node.address for node in lost_nodes], start)


def recover_from_replaced_disks(injector: Injector) -> None:
    """All nodes restart, and a group's three with empty disks. The old disks return after `repair`.

    As in `recover_from_lost_group`, the old disks must know six or more hosts.
    """
    cluster, lost_nodes = injector.cluster, injector.find_replicas()
    node_ids = {node["address"]: node["id"] for node in cluster.get_status()["nodes"] if node["up"]}
    with _restart_after_removal(injector, *lost_nodes):
        start = time.monotonic()
        with injector.inject_fault(faults.kill_nodes, *cluster.nodes):
            for node in lost_nodes:
                node.data_directory.rename(node.data_directory.with_suffix(".copy"))
        _accept_data_loss(injector, [node_ids[node.address] for node in lost_nodes], start)
        cluster.run_command("node", "remove", *(node.address for node in lost_nodes),
                            timeout_seconds=120)
        for node in lost_nodes:
            node.kill()
            node.wipe_disk()
            node.data_directory.with_suffix(".copy").rename(node.data_directory)


def _accept_data_loss(injector: Injector, node_names: list[str], start: float,
                      held_until: float = 0) -> None:
    """A range with a survivor must keep the writes that were acknowledged before `held_until`."""
    # A lost write could otherwise take effect a second time, through a pending retry.
    time.sleep(_MAX_REQUEST_SECONDS)
    removal_output = _declare_dead(injector, *node_names)
    repair_output = injector.retry_command("repair", "--accept-data-loss")
    recreated_ranges = "\n".join(re.findall(r"^group \w+ created .*", repair_output, re.MULTILINE))
    injector.record_operations(
        Write("operator", DATA_LOSS, start, time.monotonic(), OK, ast.literal_eval(low),
              END_KEY if high == "end" else ast.literal_eval(high), None, range_held_until)
        for output, range_held_until in [(removal_output, held_until), (recreated_ranges, 0)]
        for low, high in _RANGE_PATTERN.findall(output))


def _declare_dead(injector: Injector, *node_names: str) -> str:
    """Each of `node_names` is an address or a node id."""
    injector.wait_until_nodes_are_up()
    cluster = injector.cluster
    lost_nodes = [node for node in cluster.nodes if node.address in node_names]
    return cluster.run_command(
        "node", "remove", "--dead", "--accept-data-loss", *node_names,
        *cluster.make_power_off_options(lost_nodes), timeout_seconds=120).stdout


@contextmanager
def _restart_after_removal(injector: Injector, *nodes: Node) -> Iterator[None]:
    """Afterwards starts `nodes` with their old disks, reachable only by each other and clients."""
    with injector.suspend_replacement():
        yield
    injector.cluster.wait_until_healthy()
    with injector.inject_fault(isolate_nodes, *nodes):
        for node in nodes:
            node.start()
        time.sleep(3)  # Longer than any restart confirmation.
        injector.sleep_randomly()
        processes = [node.get_process() for node in nodes]
    wait_until(lambda: not any(process.is_running() for process in processes),
               "the removed nodes exit")
    for node in nodes:
        node.process = None
        node.wipe_disk()
        node.start()
