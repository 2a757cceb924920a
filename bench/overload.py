#!/usr/bin/python3
"""Offers a multiple of the sustainable insert rate, and measures goodput, outcomes and memory."""

import argparse
import os
import time
from pathlib import Path

from harness import Cluster
from harness.script import create_run_directory, make_parser

SEARCH_SECONDS = 8
MAX_OFFERED_RECORDS = 10_000_000  # The load generator fails after so many failed inserts.


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=3, help="server processes")
    parser.add_argument("--server-cores", type=int, default=1, help="cores that they share")
    parser.add_argument("--factor", type=float, default=10, help="offered over sustainable rate")
    parser.add_argument("--initial-rate", type=int, default=15000, help="of the capacity search")
    parser.add_argument("--batch", type=int, default=1, help="records per request")
    parser.add_argument("--writers", type=int, default=2000, help="clients that share the rate")
    parser.add_argument("--threads", type=int, default=6, help="I/O threads of the writers")
    parser.add_argument("--seconds", type=int, default=20, help="longest time under overload")
    return parser.parse_args()


def offer_load(cluster: Cluster, load: list[object], rate: float, seconds: int) -> float:
    """Prints the outcome of an open-loop run, and returns the goodput of its second half."""
    run = cluster.start_bench(*load, "--preload", 0, "--warmup", f"{seconds // 2}s",
                              "--duration", f"{seconds // 2}s", "--insert-rate", round(rate))
    resident_bytes = 0
    while run.process.is_running():
        resident_bytes = max(resident_bytes, *(node.get_process().measure_resident_bytes()
                                               for node in cluster.nodes))
        time.sleep(0.5)
    report = run.wait_for_report()
    measurements = report["measurements"]
    print(f"offered {rate:.0f}/s: goodput {report['inserts_per_second']:.0f}/s,"
          f" largest node {resident_bytes >> 20} MiB,"
          f" {measurements['counters']['acknowledged_inserts']} acknowledged")
    for name, message in measurements["error_examples"].items():
        print(f"  {name}: {measurements['counters'][name]}, such as: {message}", flush=True)
    return float(report["inserts_per_second"])


def measure_overload(options: argparse.Namespace, directory: Path) -> None:
    cpus = sorted(os.sched_getaffinity(0))
    server_cpus = cpus[:options.server_cores]
    load = ["--batch", options.batch, "--writers", options.writers, "--scan-rate", 0,
            "--insert-threads", options.threads, "--route-prefix", "R"]
    with Cluster(directory, options.nodes, node_cpus=[[cpu] for cpu in server_cpus],
                 client_cpus=cpus[options.server_cores:]) as cluster:
        # The capacity is the highest goodput until twice that is offered.
        rate = options.initial_rate
        capacity = offer_load(cluster, load, rate, SEARCH_SECONDS)
        while rate < 2 * capacity:
            rate *= 2
            capacity = max(capacity, offer_load(cluster, load, rate, SEARCH_SECONDS))
        overload_rate = options.factor * capacity
        offer_load(cluster, load, overload_rate,
                   max(2, min(options.seconds, int(MAX_OFFERED_RECORDS / overload_rate))))


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        measure_overload(parsed_options, run_directory)
