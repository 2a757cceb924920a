#!/usr/bin/python3
"""Grows a file from one bucket under checked scans, then kills each node, and then all nodes."""

import argparse
import math
import time
from collections.abc import Sequence
from pathlib import Path

from harness import BenchRun, Cluster, Json
from harness.script import create_run_directory, make_parser


def parse_options(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--records", type=int, default=20_000_000, help="records to insert")
    parser.add_argument("--bucket-capacity", default="2MiB", help="cluster setting")
    parser.add_argument("--nodes", type=int, default=12, help="server processes")
    parser.add_argument("--placement", default="scatter", help="cluster setting")
    parser.add_argument("--insert-rate", type=int, default=5000,
                        help="unbatched inserts per second while nodes are killed")
    parser.add_argument("--writers", type=int, default=32,
                        help="closed-loop writers that grow the file, in batches of 100")
    parser.add_argument("--scan-rate", type=int, default=100, help="scans per second")
    return parser.parse_args(arguments)


def finish_phase(title: str, cluster: Cluster, run: BenchRun) -> Json:
    """Prints the phase's results and returns its counters. No request may have failed."""
    counters = run.wait_for_report()["measurements"]["counters"]
    status = cluster.get_status()
    print(f"== {title}: {status['buckets']} buckets, {status['splits']} splits, "
          f"{status['handoffs']} handoffs\n{run.process.read_log()}", flush=True)
    if failed_count := counters.get("insert_errors", 0) + counters.get("scan_errors", 0):
        raise RuntimeError(f"{failed_count} requests failed in the phase '{title}'")
    return {**counters, "splits": status["splits"]}


def grow_file(cluster: Cluster, options: argparse.Namespace) -> BenchRun:
    """Inserts in a closed loop, in runs whose length follows from the rate of the previous one."""
    dataset_options: list[object] = ["--preload", 0, "--insert-rate", options.insert_rate]
    seconds = 1
    while True:
        run = cluster.start_bench(
            *dataset_options, "--closed-loop", "--writers", options.writers, "--batch", 100,
            "--scan-rate", options.scan_rate, "--warmup", "0s", "--duration", f"{seconds}s",
            "--read-back")
        counters = finish_phase("growth", cluster, run)
        remaining_count = options.records - counters["read_back_records"]
        if remaining_count <= 0:
            return run
        dataset_options = ["--resume", run.report_path]
        seconds = min(60, math.ceil(seconds * remaining_count / counters["acknowledged_inserts"]))


def kill_each_node(cluster: Cluster, previous: BenchRun, options: argparse.Namespace) -> BenchRun:
    run = cluster.start_bench("--resume", previous.report_path, "--read-back", "--warmup", "1s",
                              "--duration", f"{4 * options.nodes}s",
                              "--insert-rate", options.insert_rate,
                              "--scan-rate", options.scan_rate)
    for node in cluster.nodes:
        time.sleep(1)
        node.kill()
        time.sleep(1.5)
        node.start()
        cluster.wait_until_healthy()
    return run


def run_growth(options: argparse.Namespace, directory: Path) -> Json:
    """Returns the counters of the final read-back."""
    settings = ["--bucket-capacity", options.bucket_capacity, "--placement", options.placement]
    with Cluster(directory, options.nodes, init_options=settings) as cluster:
        run = grow_file(cluster, options)
        run = kill_each_node(cluster, run, options)
        finish_phase("SIGKILL of each node in turn", cluster, run)

        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
        cluster.wait_until_healthy()
        counters = finish_phase("SIGKILL of all nodes", cluster, cluster.start_read_back(run))
        print(cluster.run_command("verify").stdout)
        return counters


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        run_growth(parsed_options, run_directory)
