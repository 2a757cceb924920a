#!/usr/bin/python3
"""Measures insert throughput, latency, and server and client CPU time per record on three nodes."""

import argparse
import os
import time
from pathlib import Path

from harness import Cluster
from harness.script import create_run_directory, make_parser, select_cpus

# In a closed loop, --insert-rate only sets the time scale of the dataset. With its default, the
# popular routes change about 50 times too often, so "saturated" also measures placement.
SCENARIOS = {
    "saturated": "--closed-loop --writers 5000",
    "saturated-steady": "--closed-loop --writers 5000 --insert-rate 100000",
    "tail": "--closed-loop --writers 5000 --routes 1",
    "batched": "--closed-loop --writers 512 --batch 100 --insert-rate 500000",
    "batched-pipelined": "--closed-loop --writers 16 --pipeline 48 --batch 100"
                         " --insert-rate 800000",
    "rate-60000": "--insert-rate 60000",
    "rate-20000": "--insert-rate 20000",
    "rate-2000": "--insert-rate 2000",
    "single-writer": "--closed-loop --writers 1",
}


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS),
                        help="each runs on a new cluster")
    parser.add_argument("--seconds", type=int, default=15, help="measured time of a scenario")
    parser.add_argument("--cores-per-node", type=int, default=2, help="cores to pin each node to")
    parser.add_argument("--client-cores", type=int, default=10, help="cores of the load generator")
    parser.add_argument("--threads", type=int, default=1, help="event loops per node")
    return parser.parse_args()


def measure_exited_children_cpu_seconds() -> float:
    times = os.times()
    return times.children_user + times.children_system


def run_scenario(name: str, options: argparse.Namespace, directory: Path) -> None:
    cores = options.cores_per_node
    with Cluster(directory, server_options=["--threads", options.threads],
                 node_cpus=[select_cpus(index * cores, (index + 1) * cores) for index in range(3)],
                 client_cpus=select_cpus(3 * cores, 3 * cores + options.client_cores)) as cluster:
        start_cpu_seconds = cluster.measure_cpu_seconds()
        start_client_seconds = measure_exited_children_cpu_seconds()
        report = cluster.start_bench(
            *SCENARIOS[name].split(), "--preload", 0, "--scan-rate", 0, "--warmup", "5s",
            "--duration", f"{options.seconds}s",
            "--insert-threads", max(options.client_cores * 2 // 3, 1)).wait_for_report()
        client_seconds = measure_exited_children_cpu_seconds() - start_client_seconds
        time.sleep(1)  # Counts the compaction that the run left behind.
        cpu_seconds = cluster.measure_cpu_seconds() - start_cpu_seconds
    counters = report["measurements"]["counters"]
    latency = report["measurements"]["latencies"]["insert"]
    print(f"{name:18}{report['inserts_per_second']:9.0f} inserts/s"
          f"{cpu_seconds / counters['acknowledged_inserts'] * 1e6:8.1f} us of CPU each"
          f" (client {client_seconds / counters['acknowledged_inserts'] * 1e6:.1f})"
          f"  p50 {latency['p50_ms']:.2f} ms  p99 {latency['p99_ms']:.2f} ms"
          f"  {counters.get('insert_errors', 0)} errors", flush=True)


if __name__ == "__main__":
    parsed_options = parse_options()
    for scenario in parsed_options.scenarios:
        with create_run_directory(parsed_options.directory) as run_directory:
            run_scenario(scenario, parsed_options, run_directory)
