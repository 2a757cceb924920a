#!/usr/bin/python3
"""Measures the latency, server CPU time and wire bytes of scans on three nodes."""

import argparse
import math
import os
from collections import Counter
from pathlib import Path

from harness import BenchRun, Cluster
from harness.script import create_run_directory, make_parser

NODE_COUNT = 3
HISTOGRAM_NAMES = ["scan_100", "scan_10000", "scan_40000", "scan_50000", "scan_tail",
                   "scan_history", "scan_forwarded", "send_delay", "insert"]


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--phases", nargs="+", metavar="SIZE:SCAN_RATE:INSERT_RATE",
                        default=["100:200:2000", "5000:50:2000", "50000:10:2000", "50000:150:0"],
                        help="run in order on one cluster; a SIZE of 0 is log-uniform")
    parser.add_argument("--node-cores", type=int, default=2, help="cores of each node")
    parser.add_argument("--threads", type=int, default=1, help="event loops of each node")
    parser.add_argument("--routes", type=int, default=1000, help="routes in the dataset")
    parser.add_argument("--preload", type=int, default=3_000_000, help="records of history")
    parser.add_argument("--seconds", type=int, default=10, help="measured time of each phase")
    return parser.parse_args()


def run_phase(cluster: Cluster, previous_run: BenchRun, phase: str, seconds: int) -> BenchRun:
    size, scan_rate, insert_rate = phase.split(":")
    start_cpu_seconds = cluster.measure_cpu_seconds()
    run = cluster.start_bench(
        "--resume", previous_run.report_path, "--scan-size", size, "--scan-rate", scan_rate,
        "--insert-rate", insert_rate, "--scanners", 8, "--warmup", "1s",
        "--duration", f"{seconds}s")
    measurements = run.wait_for_report()["measurements"]
    cpu_seconds = cluster.measure_cpu_seconds() - start_cpu_seconds
    counters = Counter(measurements["counters"])
    latencies = [f"{name.removeprefix('scan_')} {histogram['p50_ms'] or math.inf:.2f}"
                 f"/{histogram['p99_ms'] or math.inf:.2f}"
                 for name in HISTOGRAM_NAMES if (histogram := measurements["latencies"].get(name))]
    print(f"{phase}: p50/p99 ms: {', '.join(latencies)}; {cpu_seconds:.2f} server CPU s, "
          f"{1e9 * cpu_seconds / counters['checked_records']:.0f} ns and "
          f"{counters['measured_scan_wire_bytes'] / counters['measured_scan_records']:.0f} B "
          f"per scanned record; {counters['scanner_hedges']} hedges", flush=True)
    return run


def run_benchmark(options: argparse.Namespace, directory: Path) -> None:
    cpus, core_count = sorted(os.sched_getaffinity(0)), options.node_cores
    node_cpus = [cpus[index * core_count:][:core_count] for index in range(NODE_COUNT)]
    with Cluster(directory, NODE_COUNT, node_cpus=node_cpus,
                 client_cpus=cpus[NODE_COUNT * core_count:][:4],
                 server_options=["--threads", options.threads,
                                 "--memory-limit", "4GiB"]) as cluster:
        # Upload delays are in real time only at the rate with which the dataset is created.
        insert_rate = options.phases[0].split(":")[2]
        run = cluster.start_bench("--preload", options.preload, "--routes", options.routes,
                                  "--duration", "0s", "--insert-rate", insert_rate)
        run.wait_for_report()
        for phase in options.phases:
            run = run_phase(cluster, run, phase, options.seconds)


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        run_benchmark(parsed_options, run_directory)
