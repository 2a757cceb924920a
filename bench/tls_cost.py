#!/usr/bin/python3
"""Compares the insert rate of three one-core nodes with TLS against without."""

import argparse
import statistics
import time
from pathlib import Path

from harness import Cluster, issue_certificates
from harness.script import create_run_directory, log_progress, make_parser, select_cpus

NODE_COUNT = 3
# A closed loop replays the dataset at its own speed. Near this rate, records are as old on arrival
# and routes stay as long popular as in an open loop.
DATASET_RATE = 500_000


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--writers", type=int, default=16, help="clients, in every variant")
    parser.add_argument("--pipeline", type=int, default=2048, help="pending inserts per client")
    parser.add_argument("--client-cores", type=int, default=18, help="cores of the load generator")
    parser.add_argument("--warmup-seconds", type=int, default=12, help="unmeasured time of a run")
    parser.add_argument("--seconds", type=int, default=10, help="measured time of each run")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each variant")
    return parser.parse_args()


def measure_inserts(variant: str, options: argparse.Namespace,
                    directory: Path) -> tuple[float, float]:
    """Returns unbatched inserts per second, and server CPU microseconds per insert."""
    server_options: list[object] = []
    client_options: list[object] = []
    if variant == "tls":
        certificates = issue_certificates(directory / "certificates")
        server_options += ["--tls-dir", certificates["node"]]
        client_options += ["--tls-dir", certificates["admin"]]
    node_cpus = [select_cpus(index, index + 1) for index in range(NODE_COUNT)]
    client_cpus = select_cpus(NODE_COUNT, NODE_COUNT + options.client_cores)
    with Cluster(directory, NODE_COUNT, server_options=server_options, node_cpus=node_cpus,
                 client_options=client_options, client_cpus=client_cpus) as cluster:
        run = cluster.start_bench(
            "--preload", 0, "--scan-rate", 0, "--closed-loop", "--insert-rate", DATASET_RATE,
            "--writers", options.writers, "--pipeline", options.pipeline,
            "--insert-threads", max(options.client_cores - 2, 2),
            "--warmup", f"{options.warmup_seconds}s", "--duration", f"{options.seconds}s")
        report = run.wait_for_report()
        time.sleep(1)  # Counts the compaction that the run left behind.
        counters = report["measurements"]["counters"]
        record_count = counters["acknowledged_inserts"]
        return report["inserts_per_second"], 1e6 * cluster.measure_cpu_seconds() / record_count


def main() -> None:
    options = parse_options()
    results: dict[str, list[tuple[float, float]]] = {"plain": [], "tls": []}
    for _ in range(options.repeats):
        for variant, runs in results.items():
            with create_run_directory(options.directory) as directory:
                runs.append(measure_inserts(variant, options, directory))
            log_progress(f"{variant}: {runs[-1]}")
    for variant, runs in results.items():
        rate, cost = map(statistics.median, zip(*runs))
        print(f"{variant}: {rate:,.0f} inserts/s, {cost:.1f} us CPU each")


if __name__ == "__main__":
    main()
