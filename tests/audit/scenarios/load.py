"""Scenarios in which clients offer more than a group, or the whole cluster, can take."""

import os
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from audit.history import (
    LOADER_ROUTE, OK, SPREAD_ROUTES, KeyRange, Write, format_route_key, hash_value,
)
from audit.injector import Injector
from audit.record_check import load_operations
from audit.restoration import scan_range
from harness import Process, faults, wait_until
from harness.script import log_progress

_MAX_GATHER_SECONDS = 300


def ensure_spread_tail(injector: Injector) -> None:
    if not injector.list_spread_routes():
        spread_tail(injector, with_faults=False)


def spread_tail(injector: Injector, with_faults: bool = True) -> None:
    """Loads the route whose tail is on the fewest groups, until it is on several."""
    route = min(SPREAD_ROUTES, key=injector.count_tail_groups)
    with _saturate_cpus(injector, 2), injector.run_recorder("hot", "--hot-route", route):
        for _ in range(3):
            time.sleep(injector.generator.uniform(0.5, 2))
            if with_faults:
                _fail_tail_leader(injector, route)
        wait_until(lambda: injector.count_tail_groups(route) > 1, f"{route} is spread")
    log_progress(f"the tail of {route} is on {injector.count_tail_groups(route)} groups")


def gather_tails(injector: Injector) -> None:
    """Waits until each tail is on one group, and fails a leader whenever a gather has begun."""
    group_counts = {route: injector.count_tail_groups(route) for route in SPREAD_ROUTES}

    def check_tails() -> bool:
        for route, previous_count in group_counts.items():
            group_counts[route] = injector.count_tail_groups(route)
            if group_counts[route] < previous_count:
                _fail_tail_leader(injector, route)
        return set(group_counts.values()) == {1}

    wait_until(check_tails, "each tail is on one group", _MAX_GATHER_SECONDS)


def restore_into_spread_tail(injector: Injector) -> None:
    """Restores another cluster's backup of the tail's last seconds, while a leader fails."""
    route, now = max(SPREAD_ROUTES, key=injector.count_tail_groups), int(time.time())
    # No range erasure covers the middle of a second, so `restore` may repeat these inserts.
    keys = [format_route_key(route, now - index % 20 + 0.5, f"restored{now}-{index}")
            for index in range(10_000)]
    with injector.run_second_cluster() as source:
        source.run_command("import", "-", "--format", "csv",
                           input_text="key,value\n" + "".join(f"{key},{key}\n" for key in keys))
        source.run_command("backup", source.directory / "backup", "--part-size", "64KiB")
    start = time.monotonic()
    restore = injector.cluster.start_command("restore", source.directory / "backup")
    _fail_tail_leader(injector, route)
    restore.wait_for_success(timeout_seconds=120)
    end = time.monotonic()
    injector.record_operations(
        Write("restore", "insert", start, end, OK, *KeyRange.for_key(key), hash_value(key))
        for key in keys)


def overload_cluster(injector: Injector) -> None:
    """64 bulk loaders write to nodes that share one CPU, and the leader of their tail fails."""
    cluster = injector.cluster
    with (_saturate_cpus(injector, 1), injector.run_recorder("loaders") as name,
          injector.run_recorder("loaders")):
        time.sleep(2)
        injector.sleep_randomly()
        _fail_tail_leader(injector, LOADER_ROUTE)
        time.sleep(1)
    statuses = Counter(write.status for write in load_operations(cluster.directory, name)
                       if isinstance(write, Write))
    assert statuses[OK] and statuses["overloaded"], statuses
    cluster.wait_until_healthy()
    injector.record_operations([scan_range(cluster, KeyRange.for_route(LOADER_ROUTE))])


def _fail_tail_leader(injector: Injector, route: str) -> None:
    fault = injector.generator.choice([faults.kill_nodes, faults.pause_nodes])
    with injector.inject_fault(fault, injector.find_tail_replicas(route)[0]):
        time.sleep(injector.generator.uniform(0.2, 1))


@contextmanager
def _saturate_cpus(injector: Injector, cpu_count: int) -> Iterator[None]:
    """Pins all nodes to `cpu_count` CPUs, whose idle time goes to busy loops.

    The loops use SCHED_IDLE, because a node counts the time of a niced process as idle.
    """
    all_cpus = sorted(os.sched_getaffinity(0))
    cpus = injector.generator.sample(all_cpus, min(cpu_count, len(all_cpus)))
    loops = [Process(["chrt", "--idle", 0, sys.executable, "-c", "while True: pass"],
                     Path(os.devnull), [cpu]) for cpu in cpus]
    try:
        _pin_nodes(injector, cpus)
        yield
        _pin_nodes(injector, all_cpus)
    finally:
        for loop in loops:
            loop.kill()


def _pin_nodes(injector: Injector, cpus: list[int]) -> None:
    for node in injector.cluster.nodes:
        node.cpus = cpus
        node.get_process().set_cpus(cpus)
