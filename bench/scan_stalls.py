#!/usr/bin/python3
"""Measures scans of all sizes under inserts, with TLS, while each node stalls at random."""

import argparse
import heapq
import math
import os
import random
import time
from pathlib import Path

from harness import BenchRun, Cluster, get_binary_path, issue_certificates
from harness.emulated_network import EmulatedNetwork
from harness.script import create_run_directory, make_parser

MIN_STALL_SECONDS = 0.005
MAX_STALL_SECONDS = 0.1
CLIENT_CORES = 2


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=9, help="server processes")
    parser.add_argument("--stall-rate", type=float, default=1,
                        help="stalls per node and second, each of 5 to 100 ms (log-uniform)")
    parser.add_argument("--round-trip-ms", type=float, default=2.4, help="of every link")
    parser.add_argument("--client-megabits", type=int, default=2000, help="of all clients' link")
    parser.add_argument("--server-megabits", type=int, default=1000, help="of each node's link")
    parser.add_argument("--mtu", type=int, default=60000, help="of every link")
    parser.add_argument("--routes", type=int, default=30, help="routes in the dataset")
    parser.add_argument("--preload", type=int, default=2_000_000, help="records of history")
    parser.add_argument("--insert-rate", type=int, default=1500, help="records per second")
    parser.add_argument("--scan-rate", type=int, default=100, help="scans per second")
    parser.add_argument("--scan-size", type=int, default=0, help="records; 0 is log-uniform")
    parser.add_argument("--scanners", type=int, default=10, help="scanning clients")
    parser.add_argument("--seconds", type=int, default=60, help="measured time")
    parser.add_argument("--seed", type=int, default=1, help="of the stalls and the dataset")
    parser.add_argument("--emulator", type=Path,
                        default=get_binary_path().parent / "bench/link_emulator",
                        help="path of the link_emulator program")
    return parser.parse_args()


def stall_nodes(cluster: Cluster, network: EmulatedNetwork, run: BenchRun,
                options: argparse.Namespace) -> None:
    """Stalls the nodes independently until `run` has ended."""
    generator = random.Random(options.seed)
    events = [(time.monotonic() + generator.expovariate(options.stall_rate), index, True)
              for index in range(options.nodes)]
    heapq.heapify(events)
    while run.process.is_running():
        event_time, index, starts_stall = heapq.heappop(events)
        time.sleep(max(0, event_time - time.monotonic()))
        if starts_stall:
            seconds = math.exp(generator.uniform(math.log(MIN_STALL_SECONDS),
                                                 math.log(MAX_STALL_SECONDS)))
            cluster.nodes[index].pause()
            network.stall_host(index, seconds)
        else:
            cluster.nodes[index].resume()
            seconds = generator.expovariate(options.stall_rate)
        heapq.heappush(events, (time.monotonic() + seconds, index, not starts_stall))


def run_benchmark(options: argparse.Namespace, directory: Path) -> None:
    emulator_cpu, *cpus = sorted(os.sched_getaffinity(0))
    certificates = issue_certificates(directory / "tls", ["node", "admin"])
    network = EmulatedNetwork(
        options.emulator, directory, options.nodes, round_trip_ms=options.round_trip_ms,
        client_megabits=options.client_megabits, server_megabits=options.server_megabits,
        mtu=options.mtu, cpus=[emulator_cpu])
    with Cluster(directory, options.nodes, network=network, node_cpus=[cpus[CLIENT_CORES:]],
                 client_cpus=cpus[:CLIENT_CORES],
                 server_options=["--threads", 1, "--tls-dir", certificates["node"]],
                 client_options=["--tls-dir", certificates["admin"]]) as cluster:
        preload = cluster.start_bench("--preload", options.preload, "--routes", options.routes,
                                      "--seed", options.seed, "--profile", "any-route",
                                      "--insert-rate", options.insert_rate, "--duration", "0s")
        preload.wait_for_report()
        run = cluster.start_bench(
            "--resume", preload.report_path, "--insert-rate", options.insert_rate,
            "--scan-rate", options.scan_rate, "--scan-size", options.scan_size,
            "--scanners", options.scanners, "--warmup", "5s", "--duration", f"{options.seconds}s")
        if options.stall_rate > 0:
            stall_nodes(cluster, network, run, options)
        for node in cluster.nodes:
            node.resume()
        print(run.process.wait_for_success())


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        run_benchmark(parsed_options, run_directory)
