#!/usr/bin/python3
"""Measures full and incremental backups, and restores, by the number of shards."""

import argparse
import json
import os
import statistics
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from harness import Cluster
from harness.script import create_run_directory, make_parser, select_cpus

SENT_METRIC = "rpstore_scan_sent_bytes_total"


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--records", type=int, default=5_000_000, help="preloaded records")
    parser.add_argument("--routes", type=int, default=16, help="routes of the records")
    parser.add_argument("--bucket-capacity", default="32MiB", help="of the clusters")
    parser.add_argument("--shards", type=int, nargs="+", default=[1, 4, 16], help="shard counts")
    parser.add_argument("--nodes", type=int, default=3, help="one-core nodes")
    parser.add_argument("--client-cores", type=int, default=4, help="cores of all shards")
    parser.add_argument("--skip-restores", action="store_true", help="measure only backups")
    return parser.parse_args()


def start_cluster(options: argparse.Namespace, directory: Path) -> Cluster:
    return Cluster(directory, options.nodes, http=True,
                   init_options=["--bucket-capacity", options.bucket_capacity],
                   node_cpus=[[cpu] for cpu in select_cpus(0, options.nodes)],
                   client_cpus=select_cpus(options.nodes, options.nodes + options.client_cores))


def count_records(cluster: Cluster) -> int:
    return int(cluster.run_command("scan", "--count").stdout)


def estimate_record_bytes(cluster: Cluster) -> float:
    """Returns the mean size of a key and its value, in a sample."""
    lines = cluster.run_command("scan", "--format", "jsonl", "--limit", 100_000).stdout.splitlines()
    return statistics.fmean(len("".join(json.loads(line).values()).encode()) for line in lines)


def hash_records(cluster: Cluster) -> bytes:
    command = cluster.make_client_command(["scan", "--format", "jsonl"])
    with subprocess.Popen(command, stdout=subprocess.PIPE) as scan:
        return subprocess.check_output(["cksum"], stdin=scan.stdout)


def run_shards(name: str, cluster: Cluster, command: Sequence[object], shard_count: int,
               record_count: int) -> None:
    start_cpu_seconds, start_times = cluster.measure_cpu_seconds(), os.times()
    start_metrics = cluster.sum_metrics()
    start_time = time.monotonic()
    for process in [cluster.start_command(*command, "--shard", f"{index}/{shard_count}")
                    for index in range(shard_count)]:
        process.wait_for_success()
    seconds = time.monotonic() - start_time
    client_seconds = sum(os.times()[2:4]) - sum(start_times[2:4])
    server_seconds = cluster.measure_cpu_seconds() - start_cpu_seconds
    sent_bytes = cluster.sum_metrics()[SENT_METRIC] - start_metrics[SENT_METRIC]
    print(f"{name:12}{shard_count:3} shards: {seconds:6.2f} s, {record_count / seconds:9.0f}"
          f" records/s; per record: client {client_seconds / record_count * 1e6:.2f} us,"
          f" servers {server_seconds / record_count * 1e6:.2f} us,"
          f" {sent_bytes / record_count:.1f} bytes sent by servers", flush=True)


def count_file_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def measure_chains(options: argparse.Namespace, directory: Path) -> None:
    targets = {count: directory / f"chain{count}" for count in options.shards}
    with start_cluster(options, directory / "source") as cluster:
        preload = cluster.start_bench("--preload", options.records, "--routes", options.routes,
                                      "--duration", "0s")
        preload.wait_for_report()
        cluster.wait_until_healthy()
        old_count = count_records(cluster)
        for count, target in targets.items():
            run_shards("full", cluster, ["backup", target], count, old_count)
        full_bytes = {count: count_file_bytes(target) for count, target in targets.items()}
        cluster.start_bench("--resume", preload.report_path, "--routes", options.routes,
                            "--insert-rate", 20_000, "--scan-rate", 0,
                            "--warmup", "0s", "--duration", "5s").wait_for_report()
        record_count, records_hash = count_records(cluster), hash_records(cluster)
        new_count = record_count - old_count
        new_bytes = new_count * estimate_record_bytes(cluster)
        for count, target in targets.items():
            command = ["backup", target, "--incremental"]
            run_shards("incremental", cluster, command, count, new_count)
            added_bytes = count_file_bytes(target) - full_bytes[count]
            print(f"    {new_count} new records: {added_bytes / new_bytes:.3f} times their raw"
                  f" bytes, {added_bytes / new_count / (full_bytes[count] / old_count):.2f} times"
                  f" the {full_bytes[count] / old_count:.1f} bytes per record of the full backup")
    for count, target in {} if options.skip_restores else targets.items():
        with start_cluster(options, directory / f"restored{count}") as cluster:
            run_shards("restore", cluster, ["restore", target], count, record_count)
            if hash_records(cluster) != records_hash:
                raise RuntimeError(f"the restore from {count} shards differs from the source")


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        measure_chains(parsed_options, run_directory)
