#!/usr/bin/python3
"""Measures what handoffs cost, and how long they hold writes, while every split moves a bucket."""

import argparse
import math
import time
from pathlib import Path

from harness import Cluster
from harness.script import create_run_directory, make_parser


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=6, help="cluster size")
    parser.add_argument("--bucket-capacity", default="32KiB", help="size at which a bucket splits")
    parser.add_argument("--insert-rate", type=int, default=12000, help="unbatched inserts a second")
    parser.add_argument("--writers", type=int, default=200, help="clients that share the rate")
    parser.add_argument("--seconds", type=int, default=10, help="measured time")
    return parser.parse_args()


def describe_histogram(metrics: dict[str, float], name: str) -> str:
    count = max(metrics[f"{name}_count"], 1)
    within_target = metrics[f'{name}_bucket{{le="0.02"}}']
    return (f"{count:.0f}, mean {metrics[f'{name}_sum'] / count * 1000:.2f} ms, "
            f"{within_target / count:.1%} within 20 ms")


def measure_handoffs(options: argparse.Namespace, directory: Path) -> None:
    settings = ["--placement", "scatter", "--bucket-capacity", options.bucket_capacity]
    with Cluster(directory, options.nodes, init_options=settings, http=True) as cluster:
        run = cluster.start_bench(
            "--insert-rate", options.insert_rate, "--writers", options.writers, "--preload", 0,
            "--insert-threads", 4, "--scan-rate", 0, "--warmup", "10s",
            "--duration", f"{options.seconds}s")
        time.sleep(10)
        metrics_before, cpu_before = cluster.sum_metrics(), cluster.measure_cpu_seconds()
        report = run.wait_for_report()
        cpu_seconds = cluster.measure_cpu_seconds() - cpu_before
        metrics = {name: value - metrics_before.get(name, 0)
                   for name, value in cluster.sum_metrics().items()}
    handoff_count = metrics["rpstore_handoffs_committed_total"]
    latency = report["measurements"]["latencies"]["insert"]
    print(f"handoffs: {handoff_count / options.seconds:.0f}/s, "
          f"{metrics['rpstore_handoffs_aborted_total']:.0f} aborted, "
          f"{metrics['rpstore_handoff_sent_bytes_total'] / max(handoff_count, 1):.0f} bytes each")
    print("freezes:", describe_histogram(metrics, "rpstore_handoff_freeze_seconds"))
    print("held writes:", describe_histogram(metrics, "rpstore_handoff_write_hold_seconds"))
    print(f"inserts: {cpu_seconds / options.seconds / options.insert_rate * 1e6:.0f} us of CPU "
          f"each, p50 {latency['p50_ms'] or math.inf:.2f} ms, "
          f"p99 {latency['p99_ms'] or math.inf:.2f} ms")


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        measure_handoffs(parsed_options, run_directory)
