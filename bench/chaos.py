#!/usr/bin/python3
"""Injects random faults into a cluster of real processes under load, and checks every answer."""

import argparse
import random
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster, Json, NamespaceNetwork
from harness.faults import DISK_FAULTS, FAULTS, FaultTarget, can_overlap
from harness.script import create_run_directory, log_progress, make_parser

HISTORY_COUNT = 2


@dataclass
class ChaosResult:
    fault_counts: Counter[str]
    bench_report: Json
    status: Json
    summary: str


def parse_options(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=9, help="server processes")
    parser.add_argument("--seconds", type=int, default=120, help="time under load")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9),
                        help="seed of the faults and the workloads")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS),
                        help="kinds of fault")
    parser.add_argument("--max-fault-seconds", type=float, default=15, help="longest fault")
    parser.add_argument("--insert-rate", type=int, default=2000, help="parcel inserts per second")
    parser.add_argument("--scan-rate", type=int, default=40, help="parcel scans per second")
    parser.add_argument("--mixed-rate", type=int, default=1000,
                        help="operations per second on contended keys")
    parser.add_argument("--bucket-capacity", default="256KiB", help="cluster setting")
    parser.add_argument("--placement", default="scatter", help="cluster setting")
    parser.add_argument("--replace-after", default="8s", help="cluster setting")
    return parser.parse_args(arguments)


class FaultInjector:
    def __init__(self, cluster: Cluster, network: NamespaceNetwork | None,
                 options: argparse.Namespace) -> None:
        self.fault_counts: Counter[str] = Counter()
        self._cluster = cluster
        self._network = network
        self._options = options
        self._generator = random.Random(options.seed)
        self._fault_names = self._generate_fault_names()

    def run_round(self) -> None:
        """Injects one or two overlapping faults, then requires the cluster to heal by itself."""
        names = [next(self._fault_names)]
        second_name = self._generator.choice(self._options.faults)
        if can_overlap(names[0], second_name) and self._generator.random() < 0.5:
            names.append(second_name)
        nodes = self._generator.sample(self._cluster.nodes, len(self._cluster.nodes))
        seconds = self._options.max_fault_seconds * self._generator.uniform(0.1, 1) ** 2
        with ExitStack() as faults:
            for name in names:
                count = self._draw_node_count(name)
                targets, nodes = nodes[:count], nodes[count:]
                if not targets:
                    break
                log_progress(f"{name} {[node.index for node in targets]} for {seconds:.1f} s")
                faults.enter_context(FAULTS[name](
                    FaultTarget(self._cluster, targets, self._network, self._generator)))
                self.fault_counts[name] += 1
            time.sleep(seconds)
        self._cluster.wait_until_healthy()
        self._cluster.confirm_replaced_disks()

    def _generate_fault_names(self) -> Iterator[str]:
        while True:
            yield from self._generator.sample(self._options.faults, len(self._options.faults))

    def _draw_node_count(self, fault_name: str) -> int:
        if fault_name in DISK_FAULTS:
            return 1
        total = len(self._cluster.nodes)
        # Nodes stop one after another, and each waits to hand over its leaderships.
        most = 2 if fault_name == "stop" else total
        return min(most, self._generator.choices([1, 2, total // 3, total], [5, 2, 2, 1])[0])


def run_chaos(options: argparse.Namespace, directory: Path) -> ChaosResult:
    """Raises an error if an answer is wrong, a node exits or the cluster does not heal."""
    network = NamespaceNetwork() if "partition" in options.faults else None
    settings = ["--bucket-capacity", options.bucket_capacity, "--placement", options.placement,
                "--replace-after", options.replace_after]
    with Cluster(directory, options.nodes, init_options=settings, network=network) as cluster:
        common = ["--seed", options.seed, "--duration", f"{options.seconds}s"]
        load = cluster.start_bench(*common, "--preload", 0, "--warmup", "0s", "--routes", 100,
                                   "--insert-rate", options.insert_rate,
                                   "--scan-rate", options.scan_rate)
        histories = [directory / f"history{index}" for index in range(HISTORY_COUNT)]
        recorders = [
            cluster.start_command("bench", "mixed", *common, "--history", history,
                                  "--shard", f"{index}/{HISTORY_COUNT}",
                                  "--rate", options.mixed_rate / HISTORY_COUNT)
            for index, history in enumerate(histories)]
        injector = FaultInjector(cluster, network, options)
        while load.process.is_running():
            time.sleep(1)
            injector.run_round()

        report = load.wait_for_report()
        read_back = cluster.start_read_back(load)
        outputs = [process.wait_for_success()
                   for process in [load.process, read_back.process, *recorders]]
        outputs.append(cluster.run_command("check", *histories, timeout_seconds=3600).stdout)
        outputs.append(cluster.run_command("verify").stdout)
        return ChaosResult(injector.fault_counts, report, cluster.get_status(), "\n".join(outputs))


def main() -> None:
    options = parse_options()
    log_progress(f"seed {options.seed}")
    with create_run_directory(options.directory) as directory:
        result = run_chaos(options, directory)
    print(result.summary)
    print(f"passed: {result.status['splits']} splits, {result.status['handoffs']} handoffs, "
          f"faults {dict(result.fault_counts)}")


if __name__ == "__main__":
    main()
