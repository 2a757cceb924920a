"""The program of the previous release, and steps of a rolling upgrade from it."""

import itertools
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from copy import copy
from pathlib import Path

from harness import BenchRun, Cluster, Json, Node

PREVIOUS_RELEASE = "0.7.0"


def get_previous_binary_path() -> Path:
    default_path = Path(__file__).resolve().parents[2] / "build/previous-release/rpstore"
    path = Path(os.environ.get("RPSTORE_PREVIOUS_BINARY") or default_path).resolve()
    if not path.exists():
        raise FileNotFoundError(f"{path} is missing: run scripts/build_previous_release.sh")
    return path


def use_binary(cluster: Cluster, binary_path: Path) -> Cluster:
    """Returns a view of `cluster` whose commands and new nodes run `binary_path`."""
    view = copy(cluster)
    view.binary_path = binary_path
    return view


def restart_with_binary(cluster: Cluster, nodes: Sequence[Node], binary_path: Path) -> None:
    """Restarts `nodes` together, by the manual's procedure."""
    cluster.run_command("node", "safe-to-stop", *(node.address for node in nodes),
                        "--timeout", "2m")
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(Node.stop, nodes))
    for node in nodes:
        node.command[0] = binary_path
        node.start()
    cluster.wait_until_healthy()


@contextmanager
def repeat_in_background(*tasks: Callable[[], object]) -> Iterator[None]:
    """Repeats each task on a thread of its own until the block ends, and raises its errors."""
    has_ended = threading.Event()

    def repeat_task(task: Callable[[], object]) -> None:
        task()
        while not has_ended.is_set():
            task()

    with ThreadPoolExecutor(len(tasks)) as pool:
        futures = [pool.submit(repeat_task, task) for task in tasks]
        try:
            yield
        finally:
            has_ended.set()
        for future in futures:
            future.result()


class ParcelLoad:
    """Consecutive runs of `rpstore bench` on one dataset. A wrong answer raises CommandError."""

    def __init__(self, cluster: Cluster, run_seconds: int) -> None:
        self.reports: list[Json] = []
        self._cluster = cluster
        self._options = ["--duration", f"{run_seconds}s", "--warmup", "0s", "--insert-rate", 300,
                         "--scan-rate", 20]
        self._last_run: BenchRun | None = None

    def run_bench(self) -> None:
        dataset = (["--resume", self._last_run.report_path] if self._last_run else
                   ["--preload", 3000, "--routes", 20])
        run = self._cluster.start_bench(*dataset, *self._options)
        self.reports.append(run.wait_for_report())
        self._last_run = run

    def count_failed_requests(self) -> int:
        return sum(histogram["errors"] for report in self.reports
                   for histogram in report["measurements"]["latencies"].values())

    def read_back_records(self) -> int:
        """Checks every acknowledged record, and returns their number."""
        assert self._last_run
        report = self._cluster.start_read_back(self._last_run).wait_for_report()
        return int(report["measurements"]["counters"]["read_back_records"])


class HistoryRecorder:
    """Histories of contended keys, each written by one client process for each of `views`."""

    def __init__(self, *views: Cluster) -> None:
        self._views = views
        self._seeds = itertools.count(1)

    def record_and_check_history(self) -> None:
        seed = next(self._seeds)
        paths = [view.directory / f"history{seed}-{index}"
                 for index, view in enumerate(self._views)]
        recorders = [view.start_command("bench", "mixed", "--seed", seed, "--duration", "15s",
                                        "--rate", 200, "--keys", 2000, "--history", path,
                                        "--shard", f"{index}/{len(paths)}")
                     for index, (view, path) in enumerate(zip(self._views, paths))]
        for recorder in recorders:
            recorder.wait_for_success()
        self._views[-1].run_command("check", *paths)
