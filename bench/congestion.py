#!/usr/bin/python3
"""Starts many TLS writers of any route at once, and then starves their host or fails a zone.

Each row is an interval of the run. The TCP counts are those of the clients' host.
"""

import argparse
import json
import os
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import (CLIENTS, Cluster, Json, NamespaceNetwork, Process, issue_certificates,
                     run_rpstore)
from harness.script import create_run_directory, make_parser
from harness.timeline import SCAN_CLASSES, Histogram

ZONE_COUNT = 3
FAULTS = ("none", "cpu", "link", "zone-kill", "zone-pause", "zone-cut-off", "quorum-loss")


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--fault", choices=FAULTS, default="none")
    parser.add_argument("--nodes", type=int, default=36, help="server processes")
    parser.add_argument("--seeds", type=int, default=12, help="nodes that every client is given")
    parser.add_argument("--writer-cores", type=int, default=3,
                        help="one process each; scans get one more core, and nodes the rest")
    parser.add_argument("--writers", type=int, default=500, help="clients that share the rate")
    parser.add_argument("--insert-rate", type=int, default=5000, help="per second")
    parser.add_argument("--scan-rate", type=int, default=40, help="per second")
    parser.add_argument("--fault-time", type=int, default=24, help="seconds after the start")
    parser.add_argument("--fault-seconds", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=44, help="of the whole run")
    parser.add_argument("--row-seconds", type=int, default=2)
    parser.add_argument("--busy-processes", type=int, default=4,
                        help="that compete for each core of the writers, with --fault cpu")
    parser.add_argument("--link-mbit", type=int, default=10,
                        help="rate at which the clients send, with --fault link")
    parser.add_argument("--queue-ms", type=int, default=100, help="capacity of that link's queue")
    parser.add_argument("--no-tls", action="store_true")
    return parser.parse_args()


def read_tcp_counters(process: Process) -> dict[str, int]:
    """Returns the counters of the network namespace of `process`."""
    names, values = (line.split()[1:]
                     for line in Path(f"/proc/{process.pid}/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values)))


class CongestionRun:
    def __init__(self, options: argparse.Namespace, cluster: Cluster, network: NamespaceNetwork,
                 writer_cpus: list[int], scanner_cpus: list[int]) -> None:
        self._options = options
        self._cluster = cluster
        self._network = network
        self._shard_cpus = [*([cpu] for cpu in writer_cpus), scanner_cpus]
        self._writer_cpus = writer_cpus
        self._shards: list[Process] = []
        self._samples: list[dict[str, float]] = []
        self._start_time = 0.0

    def run_load(self) -> Json:
        """Returns the merged report."""
        options = self._options
        self._start_shards("preload", time.time(), "--seed", random.randrange(10**9), "--routes",
                           300 * options.nodes, "--preload", 20_000 * options.nodes,
                           "--insert-rate", options.insert_rate, "--profile", "any-route",
                           "--duration", "0s")
        self._wait_for_shards()
        self._start_time = time.time() + 5
        self._start_shards("load", self._start_time, "--scan-shards", 1, "--writers",
                           options.writers, "--insert-rate", options.insert_rate, "--scan-rate",
                           options.scan_rate, "--insert-threads", 1, "--warmup", "0s",
                           "--duration", f"{options.seconds}s")
        if options.fault != "none":
            self._sample_until(options.fault_time)
            with self._inject_fault():
                self._sample_until(options.fault_time + options.fault_seconds)
        self._sample_until(options.seconds - 1)
        self._wait_for_shards()
        paths = [self._get_report_path("load", index) for index in range(len(self._shards))]
        merged_path = self._cluster.directory / "merged.json"
        run_rpstore("bench", "merge", *paths, "--json", merged_path, check=True)
        return dict(json.loads(merged_path.read_text()))

    def print_rows(self, report: Json) -> None:
        print("second  inserts/s   failed    p50    p99  scan p99  connects   closed     open"
              "  packets/s  resent/s  writer cores  server cores")
        step = self._options.row_seconds
        for start in range(0, len(self._samples) - step, step):
            timeline = report["measurements"]["timeline"][start:start + step]
            inserts, scans = Histogram(timeline, "insert"), Histogram(timeline, *SCAN_CLASSES)
            first, last = self._samples[start], self._samples[start + step]
            increase = {name: last[name] - first[name] for name in first}
            print(f"{start:6} {inserts.success_count / step:10.0f} {inserts.error_count:8}"
                  f" {inserts.compute_quantile_ms(0.5):6.0f} {inserts.compute_quantile_ms():6.0f}"
                  f" {scans.compute_quantile_ms():9.0f} {increase['ActiveOpens']:9}"
                  f" {increase['EstabResets']:8} {last['CurrEstab']:8}"
                  f" {(increase['OutSegs'] + increase['RetransSegs']) / step:10.0f}"
                  f" {increase['RetransSegs'] / step:9.0f}"
                  f" {increase['writer_seconds'] / step:13.2f}"
                  f" {increase['server_seconds'] / step:13.2f}")
        measurements = report["measurements"]
        for name, message in measurements["error_examples"].items():
            print(f"{name}: {measurements['counters'][name]}, such as: {message}")
        inserts = Histogram(measurements["timeline"], "insert")
        connect_count = self._samples[-1]["ActiveOpens"] - self._samples[0]["ActiveOpens"]
        print(f"{inserts.error_count} failed inserts, {connect_count} connection attempts,"
              f" longest write {inserts.max_ms:.0f} ms")

    def _get_report_path(self, step: str, index: int) -> Path:
        return self._cluster.directory / f"{step}{index}.json"

    def _start_shards(self, step: str, start_time: float, *options: object) -> None:
        seeds = ",".join(node.address for node in self._cluster.nodes[:self._options.seeds])
        self._shards = []
        for index, cpus in enumerate(self._shard_cpus):
            resume = ["--resume", self._get_report_path("preload", index)] if step == "load" else []
            command = self._cluster.make_client_command(
                ["bench", "--seeds", seeds, "--shard", f"{index}/{len(self._shard_cpus)}",
                 "--start-time", start_time, "--json", self._get_report_path(step, index),
                 *resume, *options])
            self._shards.append(Process(command, self._cluster.directory / f"{step}{index}.log",
                                        cpus, self._network.get_wrapper(CLIENTS)))

    def _wait_for_shards(self) -> None:
        for shard in self._shards:
            shard.wait_for_success()

    def _sample_until(self, last_second: int) -> None:
        for second in range(len(self._samples), last_second + 1):
            time.sleep(max(0, self._start_time + second - time.time()))
            writer_seconds = sum(shard.measure_cpu_seconds(with_descendants=False)
                                 for shard in self._shards[:-1])
            self._samples.append({**read_tcp_counters(self._shards[0]),
                                  "writer_seconds": writer_seconds,
                                  "server_seconds": self._cluster.measure_cpu_seconds()})

    @contextmanager
    def _inject_fault(self) -> Iterator[None]:
        options, nodes = self._options, self._cluster.nodes
        zone = nodes[::ZONE_COUNT]
        if options.fault == "quorum-loss":
            zone += nodes[1::ZONE_COUNT]
        if options.fault == "cpu":
            processes = [Process(["sh", "-c", "while :; do :; done"], Path(os.devnull), [cpu])
                         for cpu in self._writer_cpus * options.busy_processes]
            yield
            for process in processes:
                process.kill()
        elif options.fault == "link":
            self._network.limit_uplink(CLIENTS, options.link_mbit, options.queue_ms)
            yield
            self._network.remove_uplink_limit(CLIENTS)
        elif options.fault == "zone-cut-off":
            self._network.partition([node.index for node in zone],
                                    [CLIENTS, *(node.index for node in nodes if node not in zone)])
            yield
            self._network.heal()
        else:
            for node in zone:
                (node.kill if options.fault == "zone-kill" else node.pause)()
            yield
            for node in zone:
                (node.start if options.fault == "zone-kill" else node.resume)()


def measure_congestion(options: argparse.Namespace, directory: Path) -> None:
    cpus = sorted(os.sched_getaffinity(0))
    scanner_cpus, writer_cpus = cpus[:1], cpus[1:1 + options.writer_cores]
    certificates = issue_certificates(directory / "certificates")
    server_options = [] if options.no_tls else ["--tls-dir", certificates["node"]]
    client_options = [] if options.no_tls else ["--tls-dir", certificates["admin"]]
    network = NamespaceNetwork()
    with Cluster(directory, options.nodes, network=network, server_options=server_options,
                 client_options=client_options,
                 node_cpus=[cpus[1 + options.writer_cores:]],
                 zone_count=ZONE_COUNT) as cluster:
        cluster.wait_until_groups_are_founded()
        run = CongestionRun(options, cluster, network, writer_cpus, scanner_cpus)
        run.print_rows(run.run_load())


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        measure_congestion(parsed_options, run_directory)
