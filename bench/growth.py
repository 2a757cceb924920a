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
    parser.add_argument("--insert-rate", type=int, default=60_000,
                        help="records per second while the file grows, in batches of 100")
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


def kill_each_node(cluster: Cluster, previous: BenchRun, options: argparse.Namespace) -> BenchRun:
    run = cluster.start_bench("--resume", previous.report_path, "--read-back", "--warmup", "1s",
                              "--duration", f"{4 * options.nodes}s",
                              "--insert-rate", options.insert_rate // 20,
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
        run = cluster.start_bench(
            "--preload", 0, "--batch", 100, "--warmup", "0s", "--read-back",
            "--duration", f"{math.ceil(options.records / options.insert_rate)}s",
            "--insert-rate", options.insert_rate, "--scan-rate", options.scan_rate)
        finish_phase("growth from one bucket", cluster, run)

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
