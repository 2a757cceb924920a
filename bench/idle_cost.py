#!/usr/bin/python3
"""Measures what an idle cluster costs: CPU time, wake-ups, packets and disk writes per node.

Packets are counted for the whole network namespace, so run it in one of its own:
unshare --net sh -c 'ip link set lo up; bench/idle_cost.py'
"""

import argparse
import json
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from harness import Cluster, Json
from harness.script import create_run_directory, log_progress, make_parser, select_cpus

_STARTUP_SECONDS_PER_NODE = 0.06


def parse_options(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=100, help="server processes")
    parser.add_argument("--cpus", type=int, default=4, help="CPUs to which the nodes are pinned")
    parser.add_argument("--settle-seconds", type=float, default=20,
                        help="time between the last new group and the first interval")
    parser.add_argument("--interval-seconds", type=float, default=10, help="length of an interval")
    parser.add_argument("--intervals", type=int, default=3, help="measured intervals")
    return parser.parse_args(arguments)


def read_process_counters(pid: int) -> Counter[str]:
    """The scheduler's counters are exact. Those in `stat` are sampled at each clock tick."""
    counters: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        run_nanoseconds, _, run_count = map(int, (thread / "schedstat").read_text().split())
        counters.update(cpu_microseconds=run_nanoseconds // 1000, wakeups=run_count)
    io_lines = Path(f"/proc/{pid}/io").read_text().splitlines()
    io_counters = dict(line.split(": ") for line in io_lines)
    counters.update(disk_bytes=int(io_counters["write_bytes"]))
    return counters


def read_counters(cluster: Cluster) -> Counter[str]:
    counters: Counter[str] = Counter()
    for node in cluster.nodes:
        counters.update(read_process_counters(node.get_process().pid))
    interfaces = dict(line.strip().split(":") for line
                      in Path("/proc/self/net/dev").read_text().splitlines() if ":" in line)
    network_bytes, packets = map(int, interfaces["lo"].split()[:2])
    counters.update(network_bytes=network_bytes, packets=packets)
    return counters


def measure_interval(cluster: Cluster, seconds: float) -> Json:
    """Returns each counter per node and second, and the cores that all nodes occupy."""
    start_time, start_counters = time.monotonic(), read_counters(cluster)
    time.sleep(seconds)
    duration, end_counters = time.monotonic() - start_time, read_counters(cluster)
    rates = {name: (value - start_counters[name]) / duration
             for name, value in end_counters.items()}
    return {"cores": round(rates["cpu_microseconds"] / 1e6, 3),
            **{name: round(rate / len(cluster.nodes), 1) for name, rate in rates.items()}}


def measure_idle_cost(options: argparse.Namespace, directory: Path) -> list[Json]:
    with Cluster(directory, options.nodes, server_options=["--memory-limit", "256MiB"],
                 node_cpus=[[cpu] for cpu in select_cpus(0, options.cpus)],
                 initialize=False) as cluster:
        cluster.run_command("init")
        # Each status asks every node, which is a heavy load while they found their groups.
        time.sleep(options.nodes * _STARTUP_SECONDS_PER_NODE)
        cluster.wait_until_healthy()
        cluster.wait_until_groups_are_founded()
        log_progress(f"{options.nodes} nodes have founded their groups")
        time.sleep(options.settle_seconds)
        return [measure_interval(cluster, options.interval_seconds)
                for _ in range(options.intervals)]


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        for interval in measure_idle_cost(parsed_options, run_directory):
            print(json.dumps(interval))
