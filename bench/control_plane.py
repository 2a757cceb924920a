#!/usr/bin/python3
"""Times operator commands on a large cluster under a checked load, while random nodes stall.

The scenarios run in order on one cluster, and every record is read back at the end:

  status      calls `status` repeatedly, and counts the calls that report an unavailable range
  retention   sets `retention`
  zone-reboot one node reboots while a zone is down; `node confirm-disks` restores its groups
  zone-loss   all nodes reboot and a zone stays off; `node confirm-disks` restores the groups
  power-loss  the same, but 2% of the nodes stay off
  recovery    the same, but a forced recovery declares those nodes dead
"""

import argparse
import itertools
import random
import statistics
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from harness import Cluster, Node
from harness.cluster import Json
from harness.process import CommandError, wait_until
from harness.script import create_run_directory, log_progress, make_parser
from harness.timeline import SCAN_CLASSES, Histogram

SCENARIOS = ["status", "retention", "zone-reboot", "zone-loss", "power-loss", "recovery"]
ZONE_COUNT = 3
SEED_COUNT = 5  # The first nodes are the seeds. They never stall.
LEASE_SECONDS = 33


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--nodes", type=int, default=150, help="server processes")
    parser.add_argument("--lost-nodes", type=int, help="that stay off; by default 2%% of the nodes")
    parser.add_argument("--stall-interval", type=float, default=1, help="seconds, or 0 for none")
    parser.add_argument("--stall-seconds", type=float, default=2.5, help="the longest stall")
    parser.add_argument("--calls", type=int, default=30, help="of `status`; a fifth for retention")
    parser.add_argument("--timeout", type=int, default=180, help="seconds for each recovery")
    parser.add_argument("--outage-seconds", type=int, default=90,
                        help="length of the load around each outage and its recovery")
    return parser.parse_args()


class ControlPlaneBenchmark:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self._cluster = cluster
        self._options = options
        self._retention_days = itertools.count(3650, -1)
        self._load = cluster.start_bench("--preload", 2000 * options.nodes, "--insert-rate", 500,
                                         "--scan-rate", 5, "--duration", "0s")
        self._load.wait_for_report()
        lost_count = options.lost_nodes or max(2, options.nodes // 50)
        self._zone = cluster.nodes[SEED_COUNT::ZONE_COUNT]
        self._lost_nodes = self._zone[:lost_count]

    def run_scenario(self, name: str) -> None:
        self._cluster.wait_until_healthy(timeout_seconds=600)
        log_progress(f"starting {name} with {self._cluster.get_status()['groups']} groups")
        whole_zone = self._cluster.nodes[SEED_COUNT % ZONE_COUNT::ZONE_COUNT]
        other_node = self._cluster.nodes[SEED_COUNT + 1]
        result = {
            "status": self._measure_status,
            "retention": self._measure_retention,
            "zone-reboot": lambda: self._confirm_disks(whole_zone, [other_node]),
            "zone-loss": lambda: self._confirm_disks(whole_zone, self._cluster.nodes),
            "power-loss": lambda: self._confirm_disks(self._lost_nodes, self._cluster.nodes),
            "recovery": self._force_recovery,
        }[name]()
        print(f"{name}: {result}", flush=True)

    def read_back(self) -> None:
        self._cluster.start_read_back(self._load).wait_for_report()
        print("read-back: every acknowledged record is present", flush=True)

    def _measure_status(self) -> str:
        durations = []
        false_alarms = []
        with self._run_load(), self._stall_nodes():
            for _ in range(self._options.calls):
                start_time = time.monotonic()
                status = self._cluster.get_status()
                durations.append(time.monotonic() - start_time)
                if status["unavailable_ranges"]:
                    false_alarms.append(Counter(group["state"] for group in status["group_details"]
                                                if not group["available"]))
                time.sleep(max(0, 1 - durations[-1]))
        return (f"{format_durations(durations)}; {len(false_alarms)} reported an unavailable "
                f"range; their groups by state: {dict(sum(false_alarms, Counter[str]()))}")

    def _measure_retention(self) -> str:
        with self._run_load():
            quiet_result = self._set_retention()
        with self._run_load(), self._stall_nodes():
            return f"without stalls {quiet_result}; with stalls {self._set_retention()}"

    def _set_retention(self) -> str:
        durations = []
        exit_statuses = []
        for _ in range(max(1, self._options.calls // 5)):
            start_time = time.monotonic()
            exit_statuses.append(self._cluster.run_command(
                "config", "set", "retention", f"{next(self._retention_days)}d",
                check=False).returncode)
            durations.append(time.monotonic() - start_time)
            time.sleep(max(0, 5 - durations[-1]))
        return f"{format_durations(durations)}, exit statuses {exit_statuses}"

    def _confirm_disks(self, lost_nodes: Sequence[Node], rebooted_nodes: Sequence[Node]) -> str:
        group_count = self._cut_power(lost_nodes, rebooted_nodes)
        assert "rpstore node confirm-disks" in self._cluster.run_command("status").stdout
        start_time, start_unix_seconds = time.monotonic(), time.time()
        self._cluster.run_command("node", "confirm-disks")
        command_seconds = time.monotonic() - start_time
        outcome = self._wait_until_available(start_time)
        failures = describe_failures(self._load.wait_for_report(), start_unix_seconds)
        for node in lost_nodes:
            node.start()
        self._cluster.wait_until_healthy(timeout_seconds=600)
        copy_count = len(self._cluster.get_status()["retained_copies"])
        return (f"{group_count} groups waited; the command took {command_seconds:.1f} s; "
                f"{outcome} after its start; {failures}; {copy_count} copies are retained")

    def _force_recovery(self) -> str:
        group_count = self._cut_power(self._lost_nodes, self._cluster.nodes)
        addresses = [node.address for node in self._lost_nodes]
        with self._stall_nodes():
            start_time, start_unix_seconds = time.monotonic(), time.time()
            cpu_seconds = self._cluster.measure_cpu_seconds()
            for command_count in itertools.count(1):
                result = self._cluster.run_command(
                    "node", "remove", "--dead", "--accept-data-loss", *addresses,
                    *self._cluster.make_power_off_options(self._lost_nodes), check=False)
                if result.returncode == 0 or time.monotonic() > start_time + self._options.timeout:
                    break
            command_seconds = time.monotonic() - start_time
            outcome = self._wait_until_available(start_time)
            cpu_seconds = self._cluster.measure_cpu_seconds() - cpu_seconds
        failures = describe_failures(self._load.wait_for_report(), start_unix_seconds)
        return (f"{group_count} groups waited; {command_count} commands took "
                f"{command_seconds:.1f} s; {outcome} after the first one's start, of which up to "
                f"{LEASE_SECONDS} s are the lease; {failures}; "
                f"the nodes used {cpu_seconds:.0f} CPU-seconds")

    def _cut_power(self, lost_nodes: Sequence[Node], rebooted_nodes: Sequence[Node]) -> int:
        """Starts a load that outlasts the outage. Returns the number of unavailable groups."""
        self._load = self._cluster.start_bench("--resume", self._load.report_path, "--duration",
                                               f"{self._options.outage_seconds}s")
        time.sleep(10)
        stopped_nodes = {*lost_nodes, *rebooted_nodes}
        for node in stopped_nodes:  # All at once, or the others would fail over.
            node.pause()
        for node in stopped_nodes:
            node.kill()
            node.delete_witness()
        for node in stopped_nodes - {*lost_nodes}:
            node.start()
        time.sleep(15)  # A forced recovery needs a seed that has run for 10 s.
        lost_addresses = {node.address for node in lost_nodes}

        def is_settled() -> bool:
            status = self._try_status()
            return bool(status) and status["nodes_down"] == len(lost_nodes) and all(
                group["available"] or lost_addresses & set(group["replicas"])
                for group in status["group_details"])

        wait_until(is_settled, "only the groups of the lost nodes wait", self._options.timeout)
        return int(self._cluster.get_status()["groups_unavailable"])

    def _wait_until_available(self, start_time: float) -> str:
        while time.monotonic() < start_time + self._options.timeout:
            status = self._try_status()
            if status and not status["unavailable_ranges"] and not status["groups_unavailable"]:
                return f"every range served {time.monotonic() - start_time:.1f} s"
            time.sleep(1)
        return f"UNFINISHED {self._options.timeout} s"

    def _try_status(self) -> Json:
        try:
            return self._cluster.get_status()
        except CommandError:
            return {}

    @contextmanager
    def _run_load(self) -> Iterator[None]:
        """The load lasts for about as long as the calls."""
        self._load = self._cluster.start_bench("--resume", self._load.report_path, "--duration",
                                               f"{self._options.calls}s")
        yield
        self._load.wait_for_report()

    @contextmanager
    def _stall_nodes(self) -> Iterator[None]:
        """Pauses random nodes of one zone, so that every group keeps a quorum."""
        stop_event = threading.Event()

        def run_stalls() -> None:
            timers: dict[Node, threading.Timer] = {}
            interval = self._options.stall_interval
            while interval and not stop_event.wait(interval):
                node = random.choice([node for node in self._zone if node.process])
                if node in timers and timers[node].is_alive():
                    continue
                node.pause()
                timers[node] = threading.Timer(random.uniform(0, self._options.stall_seconds),
                                               node.resume)
                timers[node].start()
            for timer in timers.values():
                timer.join()

        thread = threading.Thread(target=run_stalls)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()


def describe_failures(report: Json, start_unix_seconds: float) -> str:
    """Describes the requests of a load that were issued after `start_unix_seconds`."""
    first_second = int(start_unix_seconds - report["run"]["start_unix_seconds"])
    histograms = [Histogram([second], "insert", *SCAN_CLASSES)
                  for second in report["measurements"]["timeline"][first_second:]]
    if not histograms:
        return "THE LOAD HAD ENDED: raise --outage-seconds"
    failing_seconds = max((index + 1 for index, histogram in enumerate(histograms)
                           if histogram.error_count), default=0)
    return f"of the load's next {len(histograms)} s, none after {failing_seconds} s had a failure"


def format_durations(durations: Sequence[float]) -> str:
    return (f"{len(durations)} calls, median {statistics.median(durations):.2f} s, "
            f"longest {max(durations):.2f} s")


def main() -> None:
    options = parse_options()
    with create_run_directory(options.directory) as directory, Cluster(
            directory, options.nodes, zone_count=ZONE_COUNT,
            server_options=["--buffer-memory", "16MiB"],
            init_options=["--bucket-capacity", "32KiB", "--replace-after", "1h"]) as cluster:
        cluster.wait_until_groups_are_founded()
        benchmark = ControlPlaneBenchmark(cluster, options)
        for name in options.scenarios:
            benchmark.run_scenario(name)
        benchmark.read_back()


if __name__ == "__main__":
    main()
