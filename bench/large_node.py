#!/usr/bin/python3
"""Measures three nodes that each hold far more records than fit in their memory.

Each node runs in a memory cgroup of its own, whose limit includes the page cache. The script needs
permission to create cgroups, and about 180 bytes of disk per record.
"""

import argparse
import math
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil  # type: ignore[import]
from harness import Cluster, Json, wait_until
from harness.network import LoopbackNetwork
from harness.script import create_run_directory, log_progress, make_parser, select_cpus

NODE_COUNT = 3
INSERT_RATE = 100_000
DEFAULT_PHASES = ["load-tenth", "inserts", "load-rest", "inserts", "restart", "mixed-scans",
                  "restart", "large-scans"]


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--cgroup", type=Path, default=Path("/sys/fs/cgroup"),
                        help="existing cgroup, with the memory controller, to create children in")
    parser.add_argument("--limit-file", default="memory.max",
                        help="name of a cgroup's limit; memory.limit_in_bytes under cgroup v1")
    parser.add_argument("--memory-mib", type=int, default=4096,
                        help="limit of each cgroup; the node's --memory-limit is 75%% of it")
    parser.add_argument("--records", type=int, default=200_000_000, help="records on each node")
    parser.add_argument("--seconds", type=int, default=35, help="duration of each measurement")
    parser.add_argument("--phases", nargs="+", choices=sorted(set(DEFAULT_PHASES)),
                        default=DEFAULT_PHASES, help="run in the given order")
    parser.add_argument("--keep", type=Path,
                        help="directory that keeps the cluster, so that a later run can resume it")
    return parser.parse_args()


@contextmanager
def create_cgroup(options: argparse.Namespace, index: int) -> Iterator[list[str]]:
    """Yields a command prefix that runs a program in a new memory cgroup."""
    path = options.cgroup / f"rpstore-{os.getpid()}-{index}"
    path.mkdir()
    try:
        (path / options.limit_file).write_text(str(options.memory_mib << 20))
        yield ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(path / "cgroup.procs")]
    finally:
        wait_until(lambda: not (path / "cgroup.procs").read_text(), f"{path} has no process")
        path.rmdir()


def format_latency(latency: Json) -> str:
    """A quantile that failed requests reach is infinite."""
    p50_ms, p99_ms = (latency[name] or math.inf for name in ("p50_ms", "p99_ms"))
    return f"p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, {latency['count']} samples"


def run_bench(cluster: Cluster, *options: object) -> Json:
    """Continues the latest dataset, unless `options` preload a new one."""
    state_path = cluster.directory / "state.json"
    run = cluster.start_bench(*options, *([] if "--preload" in options
                                          else ["--resume", state_path, "--warmup", "0s"]))
    report = run.wait_for_report()
    shutil.copy(run.report_path, state_path)
    return dict(report["measurements"])


def preload_records(cluster: Cluster, record_count: int) -> None:
    start_time = time.monotonic()
    run_bench(cluster, "--preload", record_count, "--duration", "0s")
    print(f"added {record_count} records at {record_count / (time.monotonic() - start_time):.0f}/s",
          flush=True)


def wait_for_compaction(cluster: Cluster) -> None:
    """Waits up to two minutes for the compaction that starts 10 s after the last write."""
    time.sleep(12)
    for _ in range(40):
        start_cpu_seconds = cluster.measure_cpu_seconds()
        time.sleep(3)
        if cluster.measure_cpu_seconds() - start_cpu_seconds < 0.5:
            return
    log_progress("compaction is still running")


def measure_inserts(cluster: Cluster, seconds: int) -> None:
    wait_for_compaction(cluster)
    start_cpu_seconds = cluster.measure_cpu_seconds()
    measurements = run_bench(cluster, "--insert-rate", INSERT_RATE, "--batch", 100,
                             "--scan-rate", 0, "--duration", f"{seconds}s")
    counters = measurements["counters"]
    cpu_seconds = cluster.measure_cpu_seconds() - start_cpu_seconds
    print(f"  inserts: {cpu_seconds / counters['acknowledged_inserts'] * 1e6:.1f} us of CPU each, "
          f"{format_latency(measurements['latencies']['insert'])}, "
          f"{counters.get('insert_errors', 0)} errors")
    resident_bytes = max(node.get_process().measure_resident_bytes() for node in cluster.nodes)
    print(f"  per node: {cluster.measure_disk_bytes() / NODE_COUNT / 2**30:.1f} GiB of disk, "
          f"up to {resident_bytes / 2**30:.2f} GiB resident", flush=True)


def format_disk_reads(cluster: Cluster) -> str:
    read_bytes = sum(psutil.Process(node.get_process().pid).io_counters().read_bytes
                     for node in cluster.nodes)
    return f"each node has read {read_bytes / NODE_COUNT / 2**20:.0f} MiB from disk"


def restart_without_page_cache(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        for path in filter(Path.is_file, node.data_directory.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    start_time = time.monotonic()
    for node in cluster.nodes:
        node.start()
    wait_until(cluster.is_healthy, "every group serves again")
    print(f"  restart of all nodes: {time.monotonic() - start_time:.1f} s; "
          f"{format_disk_reads(cluster)}", flush=True)


def measure_scans(cluster: Cluster, seconds: int, *options: object) -> None:
    measurements = run_bench(cluster, "--insert-rate", 2000, "--tail-share", 0,
                             "--duration", f"{seconds}s", *options)
    for name, latency in measurements["latencies"].items():
        if name == "insert" or name[-1].isdigit():
            print(f"  {name}: {format_latency(latency)}")
    print(f"  {format_disk_reads(cluster)}", flush=True)


def run_phase(name: str, cluster: Cluster, options: argparse.Namespace) -> None:
    match name:
        case "load-tenth":
            preload_records(cluster, options.records // 10)
        case "load-rest":
            preload_records(cluster, options.records * 9 // 10 - 2 * INSERT_RATE * options.seconds)
        case "inserts":
            measure_inserts(cluster, options.seconds)
        case "restart":
            restart_without_page_cache(cluster)
        case "mixed-scans":
            measure_scans(cluster, options.seconds, "--scan-rate", 250)
        case "large-scans":
            measure_scans(cluster, options.seconds, "--scan-rate", 30, "--scan-size", 50_000)


def create_cluster(directory: Path, memory_mib: int) -> Cluster:
    """Resumes the cluster in `directory` at its previous addresses, if there is one."""
    seeds_path = directory / "seeds.txt"
    addresses = seeds_path.read_text().split(",") if seeds_path.exists() else []
    cluster = Cluster(
        directory, initialize=not addresses,
        network=LoopbackNetwork(int(address.partition(":")[2]) for address in addresses),
        server_options=["--memory-limit", f"{memory_mib * 3 // 4}MiB"],
        node_cpus=[select_cpus(2 * index, 2 * index + 2) for index in range(NODE_COUNT)],
        client_cpus=select_cpus(2 * NODE_COUNT, 2 * NODE_COUNT + 2))
    seeds_path.write_text(cluster.seeds)
    return cluster


if __name__ == "__main__":
    parsed_options = parse_options()
    with ExitStack() as stack:
        wrappers = [stack.enter_context(create_cgroup(parsed_options, index))
                    for index in range(NODE_COUNT)]
        run_directory = parsed_options.keep or stack.enter_context(
            create_run_directory(parsed_options.directory))
        started_cluster = stack.enter_context(
            create_cluster(run_directory, parsed_options.memory_mib))
        for cluster_node, wrapper in zip(started_cluster.nodes, wrappers):
            cluster_node.wrapper = wrapper
            cluster_node.restart()
        started_cluster.wait_until_healthy()
        for phase in parsed_options.phases:
            run_phase(phase, started_cluster, parsed_options)
