#!/usr/bin/python3
"""Compares the goodput of few and of many bulk loaders, on three empty nodes with limited links."""

import argparse
import shutil
import statistics
from pathlib import Path

from harness import Cluster, NamespaceNetwork
from harness.script import create_run_directory, make_parser


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--loaders", type=int, nargs="+", default=[4, 256],
                        help="client counts to alternate; each has nine batches of 500 pending")
    parser.add_argument("--threads", type=int, default=16, help="I/O threads of the loaders")
    parser.add_argument("--records", type=int, default=4_000_000, help="stored by each run")
    parser.add_argument("--timeout", default="2s", help="of each batch")
    parser.add_argument("--link-mbit", type=int, default=200, help="rate at which a node receives")
    parser.add_argument("--queue-ms", type=int, default=200, help="capacity of a link's queue")
    parser.add_argument("--limit-egress", action="store_true", help="also limit what a node sends")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each client count")
    return parser.parse_args()


def measure_goodput(options: argparse.Namespace, directory: Path, loader_count: int) -> float:
    """Prints the outcome of one load into a new cluster, and returns its records per second."""
    network = NamespaceNetwork()
    with Cluster(directory, network=network) as cluster:
        for node in cluster.nodes:
            network.limit_link(node.index, options.link_mbit, options.queue_ms,
                               options.limit_egress)
        report = cluster.start_bench("--preload", options.records, "--loaders", loader_count,
                                     "--timeout", options.timeout, "--preload-timeout", "90s",
                                     "--preload-threads", min(options.threads, loader_count),
                                     "--duration", "0s").wait_for_report()
        elapsed_seconds = report["preload_seconds"]
        counters = report["measurements"]["counters"]
        stored_count = int(cluster.run_command("scan", "--count").stdout)
        if stored_count != counters["preloaded_records"]:
            raise SystemExit(f"{counters['preloaded_records']} records were acknowledged,"
                             f" and a scan counts {stored_count}")
    shutil.rmtree(directory)
    goodput = stored_count / elapsed_seconds
    resent_counts = {name: counters[name] for name in report["measurements"]["error_examples"]}
    print(f"{loader_count} loaders: {stored_count} records in {elapsed_seconds:.1f} s,"
          f" {goodput:.0f}/s; resent: {resent_counts or 'none'}", flush=True)
    return goodput


def compare_loader_counts(options: argparse.Namespace, directory: Path) -> None:
    runs = [[measure_goodput(options, directory / "cluster", loader_count)
             for loader_count in options.loaders] for _ in range(options.repeats)]
    medians = [statistics.median(goodputs) for goodputs in zip(*runs)]
    for loader_count, median in zip(options.loaders, medians):
        print(f"{loader_count} loaders: median {median:.0f}/s,"
              f" {median / medians[0]:.0%} of {options.loaders[0]} loaders")


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        compare_loader_counts(parsed_options, run_directory)
