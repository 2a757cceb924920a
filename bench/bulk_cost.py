#!/usr/bin/python3
"""Measures the rate and the CPU time per record of the preload, `restore` and a sorted `import`."""

import argparse
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster
from harness.script import create_run_directory, make_parser, select_cpus

# A store starts its thorough compaction 10 s after its last flush.
MIN_SETTLE_SECONDS = 14
IDLE_CORES_PER_NODE = 0.03


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--loads", nargs="+", choices=["preload", "restore", "import"],
                        default=["preload", "restore", "import"], help="each gets a new cluster")
    parser.add_argument("--records", type=int, default=10_000_000, help="records of each load")
    parser.add_argument("--nodes", type=int, default=3, help="one-core nodes")
    parser.add_argument("--client-cores", type=int, default=3, help="cores of the loader")
    return parser.parse_args()


def start_cluster(options: argparse.Namespace, directory: Path) -> Cluster:
    return Cluster(directory, options.nodes, http=True,
                   node_cpus=[[cpu] for cpu in select_cpus(0, options.nodes)],
                   client_cpus=select_cpus(options.nodes, options.nodes + options.client_cores))


def wait_until_settled(cluster: Cluster) -> None:
    time.sleep(MIN_SETTLE_SECONDS)
    while True:
        start_cpu_seconds = cluster.measure_cpu_seconds()
        time.sleep(1)
        busy_cores = cluster.measure_cpu_seconds() - start_cpu_seconds
        if busy_cores < IDLE_CORES_PER_NODE * len(cluster.nodes):
            return


@contextmanager
def measure_load(name: str, cluster: Cluster, record_count: int) -> Iterator[None]:
    """Includes the flushes and compactions that follow the load."""
    start_cpu_seconds, start_times = cluster.measure_cpu_seconds(), os.times()
    yield
    end_times = os.times()
    client_seconds = sum(end_times[2:4]) - sum(start_times[2:4])
    wait_until_settled(cluster)
    server_seconds = cluster.measure_cpu_seconds() - start_cpu_seconds
    metrics = cluster.sum_metrics()
    block_share = metrics.get("rpstore_block_records_stored_total", 0) / (3 * record_count)
    compacted_bytes = metrics["rpstore_storage_compacted_bytes_total"]
    print(f"{name:8}{record_count / (end_times.elapsed - start_times.elapsed):9.0f} records/s,"
          f" server {server_seconds / record_count * 1e6:.2f} us,"
          f" client {client_seconds / record_count * 1e6:.2f} us, {block_share:.1%} in blocks,"
          f" {compacted_bytes / metrics['rpstore_storage_flushed_bytes_total']:.2f}"
          f" bytes compacted per byte flushed,"
          f" {metrics['rpstore_handoffs_committed_total']:.0f} handoffs", flush=True)


def preload_records(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.start_bench("--preload", options.records, "--duration", "0s",
                        "--preload-threads", options.client_cores).wait_for_report()


def measure_loads(options: argparse.Namespace, directory: Path) -> None:
    inputs = {"restore": directory / "backup", "import": directory / "records.jsonl"}
    with start_cluster(options, directory / "preload") as cluster:
        if "preload" in options.loads:
            with measure_load("preload", cluster, options.records):
                preload_records(cluster, options)
        else:
            preload_records(cluster, options)
        if "restore" in options.loads:
            cluster.run_command("backup", inputs["restore"])
        if "import" in options.loads:
            with inputs["import"].open("w") as file:
                subprocess.run(cluster.make_client_command(["scan", "--format", "jsonl"]),
                               stdout=file, check=True)
    for name, path in inputs.items():
        if name in options.loads:
            with (start_cluster(options, directory / name) as cluster,
                  measure_load(name, cluster, options.records)):
                cluster.start_command(name, path).wait_for_success()


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        measure_loads(parsed_options, run_directory)
