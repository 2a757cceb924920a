#!/usr/bin/python3
"""Measures new and stale clients, hot tails, wide scans and the three RP* variants."""

import argparse
import itertools
import math
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from harness import BenchRun, Cluster, Json, Node
from harness.script import create_run_directory, divide_cpus, log_progress, make_parser
from harness.timeline import BUCKET_RATIO

_MAX_SEED_COUNT = 30
_NEW_CLIENTS_PER_THREAD = 625
_WIDE_SCANNER_COUNT = 4
_GOSSIP_SECONDS = 2
_ZIPF_EXPONENT = 0.99  # Of the routes' popularity in `rpstore bench`.
_UNREACHED_CAPACITY = "1GiB"
# Until each client has scanned each route, an IAM does not indicate a split or move.
_HOT_TAIL_WARMUP = "4s"
_SPLITTING = "hot tail"
_SAME_BUCKETS = "hot tail, same buckets and inserts"
_LARGE_BUCKETS = "hot tail, large buckets"
_NO_INSERTS = "hot tail, no inserts"
_ERROR_BUCKET = 1000  # A failed request counts as one of 400 s.
_MAX_RECORDS_PER_SPLIT = 1_000_000
_INSERT_FORWARDS_PREFIX = "inserts_by_forwards_"


@dataclass(frozen=True)
class Profile:
    """The load that suits a bucket capacity."""

    preload_records: int
    stale_splits: int
    hot_tail_scan_rate: int
    hot_tail_route_count: int
    hot_tail_insert_rate: int  # Each tail splits at least every 2 s.
    hot_tail_batch_size: int


# 2,000 splits of 32 MiB buckets would take 160 million records.
_PROFILES = {
    "32KiB": Profile(100_000, 2000, 100, 4, 1000, 1),
    "32MiB": Profile(2_000_000, 10, 200, 1, 50_000, 100),
}


def compute_quantile(counts: dict[str, int] | Counter[int], quantile: float) -> int:
    """`counts` maps each value to the number of its occurrences."""
    values = sorted(int(value) for value, count in counts.items() for _ in range(count))
    return values[math.ceil(quantile * len(values)) - 1]


def describe_requests(report: Json, role: str, node_count: int) -> str:
    measurements = report["measurements"]
    counters = measurements["counters"]
    if role == "scanner":
        names, forwards = ["scan_tail", "scan_history"], measurements["scans_by_forwards"]
    else:
        names = ["insert"]
        forwards = {name.removeprefix(_INSERT_FORWARDS_PREFIX): count
                    for name, count in counters.items() if name.startswith(_INSERT_FORWARDS_PREFIX)}
    text = "".join(describe_latency(report, name) for name in names)
    if forwards:
        text += (f", forwards p99 {compute_quantile(forwards, 0.99)} "
                 f"max {compute_quantile(forwards, 1)}")
    text += f", {counters[f'{role}_broadcasts']} broadcasts"
    if role == "writer" or "measured_scans" not in counters:
        return text
    # A broadcast reaches every other node. Replies and read barriers are not counted.
    message_count = (counters["scanner_messages"] + counters["scanner_forwards"]
                     + counters["scanner_broadcasts"] * (node_count - 1))
    return (f"{text}, {counters['scanner_hedges']} hedges; each "
            f"{message_count / counters['checked_scans']:.1f} messages, "
            f"{counters['measured_scan_buckets'] / counters['measured_scans']:.1f} buckets, "
            f"{counters['measured_scan_groups'] / counters['measured_scans']:.1f} groups")


def describe_latency(report: Json, name: str) -> str:
    if not (latency := report["measurements"]["latencies"].get(name)):
        return ""
    return (f"{latency['count']} ok, {latency['errors']} failed, "
            f"p50 {latency['p50_ms'] or math.inf:.1f} p99 {latency['p99_ms'] or math.inf:.1f} "
            f"max {latency['max_ms']:.0f} ms")


def compute_percentile_ms(buckets: Counter[int], percent: int) -> float:
    return BUCKET_RATIO ** compute_quantile(buckets, percent / 100) / 1000


def describe_ratio(measured: Counter[int], control: Counter[int], percent: int) -> str:
    measured_ms = compute_percentile_ms(measured, percent)
    control_ms = compute_percentile_ms(control, percent)
    return f"p{percent} {measured_ms:.1f}/{control_ms:.1f} ms = {measured_ms / control_ms:.2f}"


@dataclass
class Scenarios:
    cluster: Cluster
    options: argparse.Namespace
    capacity: str
    reports: dict[str, Json] = field(default_factory=dict)
    # Histogram buckets of all repetitions, by the names of the run and of the histogram.
    pooled_latencies: dict[tuple[str, str], Counter[int]] = field(
        default_factory=lambda: defaultdict(Counter))

    def start_bench(self, *arguments: object) -> BenchRun:
        seeds = ",".join(node.address for node in self.cluster.nodes[:_MAX_SEED_COUNT])
        return self.cluster.start_bench(*arguments, "--seeds", seeds)

    def preload_dataset(self, *arguments: object) -> Path:
        run = self.start_bench(*arguments, "--duration", "0s")
        run.wait_for_report()
        time.sleep(self.options.settle_seconds)
        return run.report_path

    def publish_report(self, name: str, run: BenchRun) -> Json:
        report = self.reports[name] = run.wait_for_report()
        for histogram_name, histogram in report["measurements"]["latencies"].items():
            self.pooled_latencies[name, histogram_name].update(
                {**dict(histogram["buckets"]), _ERROR_BUCKET: histogram["errors"]})
        counters, node_count = report["measurements"]["counters"], len(self.cluster.nodes)
        print(f"{name}\n  scans: {describe_requests(report, 'scanner', node_count)}", flush=True)
        if "insert" in report["measurements"]["latencies"]:
            print(f"  inserts: {describe_requests(report, 'writer', node_count)}")
        for error, message in report["measurements"]["error_examples"].items():
            print(f"  {error}: {message}")
        if "stale_splits" in counters:
            print(f"  {counters['growth_records']} records, {counters['stale_splits']} splits")
        if counters.get("index_lookups"):
            share = counters["busiest_node_index_lookups"] / counters["index_lookups"]
            print(f"  {counters['index_pages']} index pages, {share:.1%} of look-ups on one node")
        return report

    def run_hot_tail(self, name: str, dataset: Path, *load: object, seconds: int = 0) -> Path:
        """Returns the extended dataset."""
        before = self.cluster.sum_metrics()
        run = self.start_bench("hot-tail", *load, "--resume", dataset, "--warmup", _HOT_TAIL_WARMUP,
                               "--duration", f"{seconds or self.options.seconds}s")
        report = self.publish_report(name, run)
        metrics = {key.removeprefix("rpstore_"): value - before.get(key, 0)
                   for key, value in self.cluster.sum_metrics().items()}
        held_count = metrics["handoff_write_hold_seconds_count"]
        late_counts = [held_count - metrics[f'handoff_write_hold_seconds_bucket{{le="{seconds}"}}']
                       for seconds in (0.005, 0.01, 0.02)]
        print(f"  scans with an IAM: {describe_latency(report, 'scan_adjusted') or 'none'}\n"
              f"  {metrics['bucket_splits_total']:.0f} splits, "
              f"{metrics['bucket_merges_total']:.0f} merges, "
              f"{metrics['handoffs_committed_total']:.0f} handoffs, {held_count:.0f} held writes, "
              f"{'/'.join(f'{count:.0f}' for count in late_counts)} of them over 5/10/20 ms")
        return run.report_path

    def set_capacity(self, capacity: str) -> None:
        self.cluster.run_command("config", "set", "bucket-capacity", capacity)
        time.sleep(_GOSSIP_SECONDS)

    def erase_file(self, capacity: str) -> None:
        """The bucket capacity of an empty file can change without merges or splits."""
        self.cluster.run_command("erase-range", "--from", "0", "--to", "~")
        self.set_capacity(capacity)

    def run_new_tails(self, name: str, capacity: str) -> Path:
        """Returns the dataset, whose tails were written and scanned in buckets of `capacity`."""
        profile = _PROFILES[self.capacity]
        load = ["--scan-rate", profile.hot_tail_scan_rate, "--routes", profile.hot_tail_route_count,
                "--insert-rate", profile.hot_tail_insert_rate,
                "--batch", profile.hot_tail_batch_size]
        self.erase_file(capacity)
        return self.run_hot_tail(name, self.preload_dataset("hot-tail", *load), *load)

    def start_adjacent_writers(self, route_prefix: str) -> list[BenchRun]:
        """Inserts into each route's tail bucket, after the route's own keys.

        With its own keys, every scanned record would lie in that bucket within seconds.
        """
        profile = _PROFILES[self.capacity]
        weights = [rank ** -_ZIPF_EXPONENT for rank in range(1, profile.hot_tail_route_count + 1)]
        return [self.start_bench(
            "--route-prefix", f"{route_prefix}{route}_", "--routes", 1, "--preload", 0,
            "--scan-rate", 0, "--insert-rate", profile.hot_tail_insert_rate * weight / sum(weights),
            "--warmup", _HOT_TAIL_WARMUP, "--duration", f"{self.options.seconds}s")
            for route, weight in enumerate(weights, 1)]

    def measure_hot_tail(self) -> None:
        """The control has the same inserts and groups per scan, but no splits.

        With small buckets, two further runs have only the same inserts or only the same groups.
        """
        has_small_buckets = self.capacity == "32KiB"
        if not has_small_buckets or _LARGE_BUCKETS not in self.reports:
            self.run_new_tails(_LARGE_BUCKETS, _UNREACHED_CAPACITY)
        dataset = self.run_new_tails(_SPLITTING, self.capacity)
        if has_small_buckets:
            scans = ["--scan-rate", _PROFILES[self.capacity].hot_tail_scan_rate, "--insert-rate", 0]
            if _NO_INSERTS not in self.reports:
                dataset = self.run_hot_tail(_NO_INSERTS, dataset, *scans)
            self.set_capacity(_UNREACHED_CAPACITY)
            writers = self.start_adjacent_writers(
                self.reports[_SPLITTING]["run"]["dataset"]["route_prefix"])
            self.run_hot_tail(_SAME_BUCKETS, dataset, *scans)
            for writer in writers:
                writer.wait_for_report()
            self.erase_file(self.capacity)
        self.print_hot_tail_ratios()

    def print_hot_tail_ratios(self) -> None:
        crossing = self.pooled_latencies[_SPLITTING, "scan_adjusted"]
        print(f"all repetitions so far: {crossing.total()} scans with an IAM")
        for name in (_SAME_BUCKETS, _LARGE_BUCKETS, _NO_INSERTS) if crossing else ():
            # Buckets can still merge or move in a control, whose slow scans would lower the ratio.
            if control := (self.pooled_latencies[name, "scan_tail"]
                           - self.pooled_latencies[name, "scan_adjusted"]):
                ratios = (describe_ratio(crossing, control, percent) for percent in (50, 90, 99))
                print(f"  against {name}: {', '.join(ratios)}", flush=True)

    def measure_held_writes(self) -> None:
        """A freeze is short, so it takes thousands of handoffs to hold hundreds of writes."""
        load = ["--routes", 40, "--insert-rate", self.options.held_write_rate, "--scan-rate", 10,
                "--writers", 20]  # Each may connect to every node, and they share one process.
        self.run_hot_tail("many tails", self.preload_dataset("hot-tail", *load), *load,
                          seconds=self.options.held_write_seconds)

    def measure_new_clients(self) -> None:
        dataset = self.preload_dataset("--preload", _PROFILES[self.capacity].preload_records)
        with self.cluster.share_cpus():
            self.run_bursts("shared cores", dataset)
        self.run_bursts("pinned", dataset)

    def run_bursts(self, layout: str, dataset: Path) -> None:
        for index, seconds in enumerate(self.options.burst_seconds, 1):
            name = f"new clients within {seconds} s, {layout}, burst {index}"
            self.publish_report(name, self.start_bench(
                "new-clients", "--resume", dataset, "--clients", self.options.clients,
                "--duration", f"{seconds}s",
                "--threads", math.ceil(self.options.clients / _NEW_CLIENTS_PER_THREAD)))

    def measure_stale_clients(self) -> None:
        for split_count in self.options.splits or [_PROFILES[self.capacity].stale_splits]:
            self.publish_report(f"clients {split_count} splits stale", self.start_bench(
                "stale-clients", "--preload", 20_000, "--splits", split_count,
                "--routes", self.options.stale_routes,
                "--preload-threads", self.options.growth_threads,
                "--max-records", _MAX_RECORDS_PER_SPLIT * split_count,
                "--clients", math.ceil(self.options.clients / 5)))

    @cached_property
    def wide_dataset(self) -> Path:
        """Repetitions share it, because a second dataset would interleave with the first."""
        return self.preload_dataset("wide-scan", "--preload", 60_000, "--route-prefix", "W")

    def measure_wide_scan(self) -> None:
        dataset = self.wide_dataset

        def start_scans() -> BenchRun:
            return self.start_bench("wide-scan", "--resume", dataset, "--warmup", "2s",
                                    "--scanners", _WIDE_SCANNER_COUNT,
                                    "--scan-threads", _WIDE_SCANNER_COUNT,
                                    "--scan-rate", self.options.wide_scan_rate,
                                    "--max-pending-records", 50_000 * self.options.max_wide_scans,
                                    "--duration", f"{self.options.seconds}s")

        report = self.publish_report("wide scan", start_scans())
        origin_seconds = report["run"]["dataset"]["origin_unix_us"] / 1e6
        middle_key = time.strftime("W1/%FT%T", time.gmtime(origin_seconds - 3 * 3600))
        faults: list[tuple[str, Callable[[Node], None], Callable[[Node], None]]] = [
            ("paused", Node.pause, Node.resume), ("killed", Node.kill, Node.start)]
        for name, inject_fault, end_fault in faults:
            leader = self.cluster.find_replicas(middle_key)[0]
            run = start_scans()
            time.sleep(3)
            inject_fault(leader)
            self.publish_report(f"wide scan, a leader {name}", run)
            end_fault(leader)
            self.cluster.wait_until_healthy()
        for (name, histogram_name), buckets in self.pooled_latencies.items():
            if name.startswith("wide scan") and histogram_name == "scan_history":
                print(f"all repetitions so far: {name}: {buckets.total()} scans, "
                      f"p99 {compute_percentile_ms(buckets, 99):.1f} ms", flush=True)

    def compare_variants(self) -> None:
        dataset = self.preload_dataset("--preload", 20_000)
        duration = f"{self.options.seconds / 2}s"
        for addressing in ("index", "image", "broadcast"):
            self.cluster.run_command("config", "set", "addressing", addressing)
            time.sleep(_GOSSIP_SECONDS)
            run = self.start_bench(
                "--resume", dataset, "--insert-rate", 0, "--scan-rate", 50, "--scanners", 1,
                "--scan-size", 1, "--tail-share", 0, "--warmup", "0s", "--duration", duration)
            self.publish_report(f"addressing {addressing}, one long-lived client", run)
            dataset = run.report_path  # The first run extends the dataset.
            self.publish_report(f"addressing {addressing}, new clients", self.start_bench(
                "new-clients", "--resume", dataset, "--clients", 25 * self.options.seconds,
                "--scan-size", 1, "--duration", duration))


# In the order in which they can share a cluster.
_SCENARIOS = {
    "hot-tail": Scenarios.measure_hot_tail,
    "new-clients": Scenarios.measure_new_clients,
    "wide-scan": Scenarios.measure_wide_scan,
    "held-writes": Scenarios.measure_held_writes,
    "stale-clients": Scenarios.measure_stale_clients,
    "variants": Scenarios.compare_variants,
}


def parse_options(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=10, help="server processes")
    for name, choices in (("placements", ["scatter", "balanced"]), ("capacities", [*_PROFILES]),
                          ("scenarios", [*_SCENARIOS])):
        parser.add_argument(f"--{name}", nargs="+", choices=choices, default=choices,
                            help=f"the {name} to measure")
    parser.add_argument("--clients", type=int, default=5000, help="new clients in each burst")
    parser.add_argument("--burst-seconds", type=int, nargs="+", default=[1],
                        help="length of each burst; later ones find the servers connected")
    parser.add_argument("--splits", type=int, nargs="+",
                        help="ages of a stale image; 2,000 at 32KiB and 10 at 32MiB if not given")
    parser.add_argument("--stale-routes", type=int, default=1000,
                        help="routes that grow meanwhile; fewer make larger batches")
    parser.add_argument("--growth-threads", type=int, default=2, help="that load those routes")
    parser.add_argument("--seconds", type=int, default=10, help="measured time of each run")
    parser.add_argument("--held-write-rate", type=int, default=10_000,
                        help="inserts per second of the scenario held-writes")
    parser.add_argument("--held-write-seconds", type=int, default=0,
                        help="measured time of that scenario, if it differs from --seconds")
    parser.add_argument("--repetitions", type=int, default=1, help="of hot-tail and wide-scan")
    parser.add_argument("--memory-limit", default="256MiB", help="of each server process")
    parser.add_argument("--buffer-memory", default="0", help="of each server process")
    parser.add_argument("--wide-scan-rate", type=int, default=20, help="per second")
    parser.add_argument("--max-wide-scans", type=int, default=200, help="in progress at once")
    parser.add_argument("--settle-seconds", type=float, default=4,
                        help="time for the splits and moves that follow a preload")
    return parser.parse_args(arguments)


def run_scenarios(options: argparse.Namespace, directory: Path, placement: str,
                  capacity: str) -> dict[str, Json]:
    """Returns the report of each run, by name."""
    client_cpus, node_cpus = divide_cpus(options.nodes)
    if not client_cpus:  # Pinning would keep a few nodes from leaving a busy core.
        node_cpus = [[]]
    with Cluster(directory, options.nodes, http=True,
                 init_options=["--placement", placement, "--bucket-capacity", capacity],
                 server_options=["--memory-limit", options.memory_limit,
                                 "--buffer-memory", options.buffer_memory],
                 node_cpus=node_cpus, client_cpus=client_cpus) as cluster:
        cluster.wait_until_groups_are_founded()
        print(f"## {options.nodes} nodes, {placement}, {capacity}", flush=True)
        scenarios = Scenarios(cluster, options, capacity)
        for name, measure in _SCENARIOS.items():
            run_count = options.repetitions if name in ("hot-tail", "wide-scan") else 1
            for _ in range(run_count if name in options.scenarios else 0):
                log_progress(f"{name}; the load average is {os.getloadavg()[0]:.0f}")
                measure(scenarios)
        return scenarios.reports


if __name__ == "__main__":
    parsed_options = parse_options()
    for settings in itertools.product(parsed_options.placements, parsed_options.capacities):
        with create_run_directory(parsed_options.directory) as run_directory:
            run_scenarios(parsed_options, run_directory, *settings)
