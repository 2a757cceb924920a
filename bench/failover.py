#!/usr/bin/python3
"""Fails the leader with the most writes under load, and measures what the clients notice."""

import argparse
import math
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, NamespaceNetwork, Node
from harness.network import CLIENTS
from harness.script import create_run_directory, make_parser, select_cpus
from harness.sharded_load import ShardedLoad, add_ramp_up_option
from harness.timeline import SCAN_CLASSES, Histogram

PHASES = ["steady", "kill", "pause", "stop", "rebuild"]
ZONE_PHASES = ["kill-zone", "pause-zone"]
FAULT_SECOND = 7


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--phases", nargs="+", choices=[*PHASES, *ZONE_PHASES, "isolate"],
                        default=PHASES,
                        help="may repeat; with isolate, every node gets a network namespace; "
                             "a zone phase divides the nodes into three zones")
    parser.add_argument("--nodes", type=int, default=12, help="server processes, one core each")
    parser.add_argument("--client-cores", type=int, default=16, help="0 disables all pinning")
    parser.add_argument("--insert-threads", type=int, default=3, help="I/O threads of each shard")
    parser.add_argument("--shards", type=int, default=4, help="load generator processes")
    parser.add_argument("--preload", type=int, default=5_000_000, help="records of history")
    parser.add_argument("--insert-rate", type=int, default=157_500, help="unbatched, per second")
    parser.add_argument("--scan-rate", type=int, default=1050, help="scans per second")
    parser.add_argument("--steady-seconds", type=int, default=600, help="time without a fault")
    parser.add_argument("--fault-seconds", type=int, default=5,
                        help="length of a fault, and measured time after it")
    add_ramp_up_option(parser, default_seconds=3)
    return parser.parse_args()


class FailoverBenchmark:
    def __init__(self, cluster: Cluster, network: NamespaceNetwork | None,
                 options: argparse.Namespace) -> None:
        self._cluster = cluster
        self._network = network
        self._options = options
        self._load = ShardedLoad(cluster, options.shards, "--preload", options.preload,
                                 "--insert-rate", options.insert_rate)
        self._start_time = 0.0

    def warm_up(self) -> None:
        """Lets placement spread the load."""
        self._start_load(2 * self._options.fault_seconds).wait_for_report()

    def run_phase(self, phase: str) -> None:
        if phase == "steady":
            election_count = self._count_elections()
            run = self._start_load(self._options.steady_seconds)
            self._print_row(phase, run, self._options.steady_seconds)
            print(f"  {self._count_elections() - election_count} elections", flush=True)
        elif phase == "rebuild":
            self._measure_rebuild()
        else:
            self._measure_fault(phase)
        self._cluster.wait_until_healthy()

    def _measure_fault(self, phase: str) -> None:
        inject, recover = {
            "kill": (Node.kill, Node.start), "stop": (Node.stop, Node.start),
            "pause": (Node.pause, Node.resume),
            "isolate": (self._isolate_node, self._reconnect_node)}[phase.removesuffix("-zone")]
        seconds = self._options.fault_seconds
        run = self._start_load(2 * seconds)
        leader = self._wait_for_fault_and_find_leader()
        nodes = self._cluster.nodes[leader.index % 3::3] if phase in ZONE_PHASES else [leader]
        with ThreadPoolExecutor(len(nodes)) as executor:  # A kill waits for its process to exit.
            list(executor.map(inject, nodes))
        self._sleep_until(FAULT_SECOND + seconds)
        for node in nodes:
            recover(node)
        self._print_row(phase, run, seconds)
        self._print_row("  return", run, seconds, FAULT_SECOND + seconds)

    def _isolate_node(self, node: Node) -> None:
        assert self._network is not None
        self._network.partition([node.index], {CLIENTS, *range(self._options.nodes)} - {node.index})

    def _reconnect_node(self, node: Node) -> None:
        assert self._network is not None
        self._network.heal()

    def _measure_rebuild(self) -> None:
        self._cluster.run_command("config", "set", "replace-after", "2s")
        run = self._start_load(60)
        leader = self._wait_for_fault_and_find_leader()
        leader.kill()
        self._sleep_until(FAULT_SECOND + 2)
        self._cluster.wait_until_healthy()
        rebuild_seconds = math.ceil(time.time() - self._start_time) - (FAULT_SECOND + 2)
        self._print_row("rebuild", run, rebuild_seconds, FAULT_SECOND + 2)
        print(f"  three replicas after {rebuild_seconds} s", flush=True)
        self._cluster.run_command("config", "set", "replace-after", "60s")
        leader.start()

    def _start_load(self, seconds: int) -> ShardedLoad:
        self._start_time = time.time() + 3
        self._load.start_run(
            self._start_time, "--warmup", f"{FAULT_SECOND}s", "--duration", f"{seconds}s",
            "--insert-threads", self._options.insert_threads,
            "--insert-rate", self._options.insert_rate, "--scan-rate", self._options.scan_rate,
            ramp_up_seconds=self._options.ramp_up_seconds)
        return self._load

    def _sleep_until(self, second: float) -> None:
        time.sleep(max(0.0, self._start_time + second - time.time()))

    def _wait_for_fault_and_find_leader(self) -> Node:
        def count_mutations(node: Node) -> float:
            return self._cluster.sum_metrics([node])["rpstore_mutations_total"]

        self._sleep_until(FAULT_SECOND - 2)
        start_counts = {node: count_mutations(node) for node in self._cluster.nodes}
        self._sleep_until(FAULT_SECOND - 1)
        leader = max(start_counts, key=lambda node: count_mutations(node) - start_counts[node])
        self._sleep_until(FAULT_SECOND + 0.1)
        return leader

    def _count_elections(self) -> int:
        return int(self._cluster.sum_metrics()["rpstore_elections_total"])

    @staticmethod
    def _print_row(title: str, run: ShardedLoad, seconds: int, first: int = FAULT_SECOND) -> None:
        measurements = run.wait_for_report()["measurements"]
        timeline = measurements["timeline"][first:first + seconds]
        inserts, scans = Histogram(timeline, "insert"), Histogram(timeline, *SCAN_CLASSES)
        print(f"{title:10} longest write {inserts.max_ms:4.0f} ms; p99: "
              f"inserts {inserts.compute_quantile_ms():.1f}, "
              f"history scans {Histogram(timeline, 'scan_history').compute_quantile_ms():.1f}, "
              f"all scans {scans.compute_quantile_ms():.1f} ms; "
              f"{inserts.error_count + scans.error_count} failed",
              *measurements["error_examples"].values(), flush=True)


def run_benchmark(options: argparse.Namespace, directory: Path) -> None:
    node_cpus = [select_cpus(index, index + 1) if options.client_cores else []
                 for index in range(options.nodes)]
    network = NamespaceNetwork() if "isolate" in options.phases else None
    with Cluster(directory, options.nodes, http=True, node_cpus=node_cpus, network=network,
                 zone_count=3 if set(ZONE_PHASES) & set(options.phases) else 0,
                 client_cpus=select_cpus(options.nodes,
                                         options.nodes + options.client_cores)) as cluster:
        cluster.wait_until_groups_are_founded()
        benchmark = FailoverBenchmark(cluster, network, options)
        benchmark.warm_up()
        for phase in options.phases:
            benchmark.run_phase(phase)


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        run_benchmark(parsed_options, run_directory)
