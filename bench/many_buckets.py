#!/usr/bin/python3
"""Measures a file with the customer's number of buckets and routes, in buckets of 4 KiB.

It needs about 10 GiB of memory and 8 GiB of disk. Run it in a network namespace of its own.
"""

import argparse
import json
import shutil
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil  # type: ignore[import]
from harness import BenchRun, Cluster, wait_until
from harness.network import LoopbackNetwork
from harness.script import create_run_directory, make_parser

RECORDS_PER_BUCKET = 13
REPLICA_COUNT = 3
# A node splits at the configured capacity while its buckets take under an eighth of its buffers.
MEMORY_LIMIT_BYTES_PER_BUCKET = 48 << 10
MAX_SEED_COUNT = 30
TIMEOUT_SECONDS = 600


@contextmanager
def print_cost(cluster: Cluster, name: str) -> Iterator[None]:
    start_time, start_cpu_seconds = time.monotonic(), cluster.measure_cpu_seconds()
    yield
    print(f"{name}: {time.monotonic() - start_time:.2f} s,"
          f" {cluster.measure_cpu_seconds() - start_cpu_seconds:.1f} s of the nodes' CPU time",
          flush=True)


def save_dataset_state(cluster: Cluster, run: BenchRun) -> None:
    """Makes later runs resume `run`, which has ended. Even a run of only scans may add records."""
    for suffix in ("", ".records"):
        if (path := Path(f"{run.report_path}{suffix}")).exists():
            shutil.copy(path, cluster.directory / f"state.json{suffix}")


def run_bench(cluster: Cluster, *options: object, updates_dataset: bool = True) -> None:
    """Continues the latest dataset, unless `options` preload a new one, and prints latencies."""
    state_path = cluster.directory / "state.json"
    seeds = ",".join(node.address for node in cluster.nodes[:MAX_SEED_COUNT])
    run = cluster.start_bench(*options, "--seeds", seeds,
                              *([] if "--preload" in options else ["--resume", state_path]))
    measurements = run.wait_for_report()["measurements"]
    if updates_dataset:
        save_dataset_state(cluster, run)
    for name in ("scan_history", "scan_tail", "insert"):
        if latency := measurements["latencies"].get(name):
            quantiles = " / ".join("inf" if latency[key] is None else f"{latency[key]:.1f}"
                                   for key in ("p50_ms", "p99_ms", "max_ms"))
            print(f"  {name}: p50 / p99 / max {quantiles} ms, {latency['errors']} of"
                  f" {latency['count'] + latency['errors']} failed")
    counters = measurements["counters"]
    if scan_count := counters.get("measured_scans") and counters["checked_scans"]:
        print("  per scan:", ", ".join(f"{counters[f'scanner_{name}'] / scan_count:.2f} {name}"
                                       for name in ("messages", "forwards", "broadcasts")))


def load_buckets(cluster: Cluster, options: argparse.Namespace) -> None:
    with print_cost(cluster, "load"):
        run_bench(cluster, "--preload", options.buckets * RECORDS_PER_BUCKET,
                  "--routes", options.routes, "--route-prefix", "R", "--duration", "0s")
    with print_cost(cluster, "remaining splits"):
        previous_count, count = -1, 0
        while count - previous_count > count // 500:
            time.sleep(5)
            previous_count, count = count, cluster.get_status()["buckets"]


def measure_idle_cost(cluster: Cluster, options: argparse.Namespace) -> None:
    def count_written_bytes() -> int:
        return sum(psutil.Process(node.get_process().pid).io_counters().write_bytes
                   for node in cluster.nodes)

    status, before, written_bytes = (cluster.get_status(), cluster.sum_metrics(),
                                     count_written_bytes())
    cpu_seconds = cluster.measure_cpu_seconds()
    time.sleep(options.seconds)
    loop_count = options.nodes * options.threads
    node_seconds = options.seconds * options.nodes
    cpu_share = (cluster.measure_cpu_seconds() - cpu_seconds) / node_seconds
    after = cluster.sum_metrics()
    gossip_bytes = (after["rpstore_gossip_sent_bytes_total"]
                    - before["rpstore_gossip_sent_bytes_total"])
    resident_bytes = sum(node.get_process().measure_resident_bytes() for node in cluster.nodes)
    print(f"idle: {status['buckets']} buckets, {status['index_pages']} index pages,"
          f" {after['rpstore_gossip_entries'] / loop_count:.0f} gossip entries\n"
          f"  per node: {cpu_share:.1%} of a core, {gossip_bytes / node_seconds:.0f} B/s of gossip,"
          f" {(count_written_bytes() - written_bytes) / node_seconds:.0f} B/s written,"
          f" {resident_bytes / options.nodes / 2**20:.0f} MiB resident", flush=True)


def measure_new_clients(cluster: Cluster, options: argparse.Namespace) -> None:
    with print_cost(cluster, "new clients"):
        run_bench(cluster, "new-clients", "--clients", options.clients, "--duration", "5s",
                  "--scan-size", 10)


def measure_stale_clients(cluster: Cluster, options: argparse.Namespace) -> None:
    with print_cost(cluster, "stale clients"):
        run_bench(cluster, "stale-clients", "--preload", 20_000, "--clients", options.clients,
                  "--duration", "5s", "--scan-size", 10, updates_dataset=False)


def measure_client_memory(cluster: Cluster, options: argparse.Namespace) -> None:
    """Compares processes with different numbers of clients, each of which scans all of the file."""
    resident_bytes = []
    for client_count in (1, 5):
        run = cluster.start_bench(
            "--resume", cluster.directory / "state.json", "--insert-rate", 0, "--scan-size", 10,
            "--scanners", client_count, "--scan-rate", 300 * client_count, "--tail-share", 0,
            "--warmup", "0s", "--duration", "12s")
        time.sleep(11)
        resident_bytes.append(run.process.measure_resident_bytes())
        run.wait_for_report()
        save_dataset_state(cluster, run)
    print(f"client memory: {(resident_bytes[1] - resident_bytes[0]) / 4 / 2**20:.1f} MiB each")


def measure_traffic(cluster: Cluster, options: argparse.Namespace) -> None:
    """The longest latencies include the stalls of checkpoints, if it lasts over a minute."""
    before = cluster.sum_metrics()
    with print_cost(cluster, "traffic"):
        run_bench(cluster, "--insert-rate", 2000, "--scan-rate", 200, "--scan-size", 10,
                  "--duration", f"{options.seconds}s")
    after = cluster.sum_metrics()
    print("  " + ", ".join(
        f"{after[f'rpstore_{name}_total'] - before[f'rpstore_{name}_total']:.0f} {name}"
        for name in ("checkpoints", "handoffs_committed", "bucket_splits", "elections")))


def measure_commands(cluster: Cluster, options: argparse.Namespace) -> None:
    for command in ("status", "buckets", "verify"):
        with print_cost(cluster, command):
            cluster.run_command(command)
    for path in ("/v1/status", "/v1/buckets", "/metrics"):
        with print_cost(cluster, f"GET {path}"), urllib.request.urlopen(
                f"http://{cluster.nodes[0].http_address}{path}") as response:
            response.read()


def measure_restart(cluster: Cluster, options: argparse.Namespace) -> None:
    with print_cost(cluster, "restart of all nodes"):
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
        wait_until(cluster.is_healthy, "every group serves again", TIMEOUT_SECONDS)
    measure_new_clients(cluster, options)


def read_back_records(cluster: Cluster, options: argparse.Namespace) -> None:
    with print_cost(cluster, "read-back"):
        run_bench(cluster, "--duration", "0s", "--read-back", "--timeout", "60s")


PHASES: dict[str, Callable[[Cluster, argparse.Namespace], None]] = {
    "load": load_buckets, "idle": measure_idle_cost, "commands": measure_commands,
    "new-clients": measure_new_clients, "stale-clients": measure_stale_clients,
    "client-memory": measure_client_memory, "traffic": measure_traffic,
    "restart": measure_restart, "read-back": read_back_records}


def create_cluster(directory: Path, options: argparse.Namespace) -> Cluster:
    """Resumes the cluster in `directory` at its previous addresses, if there is one."""
    ports_path = directory / "ports.json"
    is_new = not ports_path.exists()
    buckets_per_node = options.buckets * REPLICA_COUNT // options.nodes
    memory_mib = max(2048, buckets_per_node * MEMORY_LIMIT_BYTES_PER_BUCKET >> 20)
    return Cluster(
        directory, options.nodes, initialize=is_new, http=True,
        network=LoopbackNetwork([] if is_new else json.loads(ports_path.read_text())),
        init_options=["--bucket-capacity", "4KiB"],
        server_options=["--memory-limit", f"{memory_mib}MiB", "--threads", options.threads])


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--threads", type=int, default=1, help="event loops of each node")
    parser.add_argument("--buckets", type=int, default=400_000, help="approximate number")
    parser.add_argument("--routes", type=int, default=65_000)
    parser.add_argument("--clients", type=int, default=1000, help="new and stale clients")
    parser.add_argument("--seconds", type=int, default=65, help="of the idle and traffic phases")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES),
                        help="run in the given order")
    parser.add_argument("--keep", type=Path,
                        help="directory that keeps the cluster, so that a later run can resume it")
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = options.keep or stack.enter_context(create_run_directory(options.directory))
        cluster = stack.enter_context(create_cluster(directory, options))
        (directory / "ports.json").write_text(json.dumps(
            [int(node.address.partition(":")[2]) for node in cluster.nodes]))
        cluster.wait_until_healthy(TIMEOUT_SECONDS)
        for phase in options.phases:
            PHASES[phase](cluster, options)


if __name__ == "__main__":
    main()
