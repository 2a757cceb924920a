"""The benchmark phases that every system goes through."""

import argparse
import itertools
import math
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from harness import BenchRun, Json, Process, measure_disk_bytes
from harness.script import log_progress
from peers.system import System

INSERT_RATE = 2000  # Under which scans are measured.
FULL_INSERT_RATE = 300_000
# Scans per second, by size: low enough that the peers' scans rarely queue.
SCAN_RATES = {50_000: 10, 5000: 50, 100: 200}
HALF_LOAD_SCAN_RATES = {50_000: 40, 5000: 200, 100: 200}
SETTLE_SECONDS = 2  # Replication and compaction that follow a run are charged to it.


@dataclass
class Phase:
    report: Json
    counters: Counter[str]
    cpu_seconds: float

    def get_cpu_seconds_per_insert(self) -> float:
        return self.cpu_seconds / self.counters["acknowledged_inserts"]


class Measurement:
    """Runs the phases on one dataset and collects the results in `figures`."""

    def __init__(self, system: System, options: argparse.Namespace) -> None:
        self.system = system
        self.figures: dict[str, float] = {}
        self._options = options
        self._dataset_options = ["--seed", options.seed,
                                 *["--incompressible"] * options.incompressible]
        self._phase_numbers = itertools.count()
        self._resume_options: list[object] = []
        self._record_count = 0

    def load_records(self) -> None:
        self.system.start()
        self._create_dataset(self._options.records, INSERT_RATE)
        self.system.finish_preload()

    def measure_scans(self) -> None:
        for size in sorted(SCAN_RATES):
            seconds = self._options.samples / SCAN_RATES[size]
            if size == max(SCAN_RATES):
                seconds *= self.system.large_sample_fraction
            rate = SCAN_RATES[size] * self.system.scan_rate_fraction
            self._record_latency("scan", size, self._run_scans(size, rate, INSERT_RATE, seconds))
        time.sleep(SETTLE_SECONDS)
        # About one scan is pending at all times, so that idle CPU time is a small part.
        size = max(SCAN_RATES)
        rate = 1000 / self.figures[f"scan_{size}_p50_ms"]
        phase = self._run_scans(size, rate, 0, 0)
        self.figures["scan_cpu_ns"] = 1e9 * phase.cpu_seconds / phase.counters["checked_records"]

    def measure_inserts(self, client_cpus: Sequence[int]) -> None:
        # A closed loop would run the scans' dataset so fast that its popular routes changed several
        # times a second, so these phases use a new dataset with the time scale of the full load.
        # Its first run loads 300,000 records, whose CPU time must not be charged to a measured one.
        self._create_dataset(0, FULL_INSERT_RATE, [
            "--duration", "100ms", "--closed-loop", "--writers", 8, "--scan-rate", 0])
        for batch_size, writer_counts in self.system.writer_counts.items():
            pipeline = self.system.batches_per_writer if batch_size > 1 else 1
            phases = [self._run_phase(["--closed-loop", "--writers", count, "--batch", batch_size,
                                       "--pipeline", pipeline, "--scan-rate", 0,
                                       "--duration", f"{self._options.seconds}s",
                                       "--insert-threads", max(1, len(client_cpus) // 2)],
                                      client_cpus)
                      for count in writer_counts]
            best = max(phases, key=lambda phase: float(phase.report["inserts_per_second"]))
            self.figures[f"batch_{batch_size}_rate"] = best.report["inserts_per_second"]
            self.figures[f"batch_{batch_size}_cpu_us"] = 1e6 * best.get_cpu_seconds_per_insert()
            self.figures[f"batch_{batch_size}_writers"] = writer_counts[phases.index(best)]

    def measure_scans_at_half_load(self, client_cpus: Sequence[int]) -> None:
        """Scans a new dataset under half of the unbatched rate that measure_inserts found."""
        insert_rate = round(self.figures["batch_1_rate"] / 2)
        self.figures["half_load_rate"] = insert_rate
        self._create_dataset(self._options.records, insert_rate)
        for size, rate in sorted(HALF_LOAD_SCAN_RATES.items()):
            self._record_latency("half_load", size, self._run_scans(
                size, rate, insert_rate, self._options.samples / rate, client_cpus))

    def measure_disk(self) -> None:
        self.figures["table_bytes"] = self.system.measure_table_bytes() / self._record_count
        directory_bytes = measure_disk_bytes(self.system.get_data_directory(0))
        self.figures["directory_bytes"] = directory_bytes / self._record_count

    def _create_dataset(self, record_count: int, insert_rate: int,
                        run_options: Sequence[object] = ("--duration", "0s")) -> None:
        self._resume_options = []
        self._run_phase(["--preload", record_count, "--insert-rate", insert_rate, *run_options,
                         *self._dataset_options])

    def _record_latency(self, prefix: str, size: int, phase: Phase) -> None:
        latencies = phase.report["measurements"]["latencies"]
        histogram = latencies["scan_10000" if size == 5000 else f"scan_{size}"]
        for quantile in ["p50_ms", "p99_ms"]:
            self.figures[f"{prefix}_{size}_{quantile}"] = histogram[quantile] or math.inf

    def _run_scans(self, size: int, scan_rate: float, insert_rate: int, min_seconds: float,
                   client_cpus: Sequence[int] = ()) -> Phase:
        seconds = max(self._options.seconds, math.ceil(min_seconds))
        return self._run_phase(["--scan-size", size, "--scan-rate", scan_rate, "--scanners", 8,
                                "--insert-rate", insert_rate, "--duration", f"{seconds}s"],
                               client_cpus, settle_seconds=0)

    def _run_phase(self, options: list[object], client_cpus: Sequence[int] = (),
                   settle_seconds: int = SETTLE_SECONDS) -> Phase:
        resources = self.system.resources
        report_path = resources.directory / f"phase{next(self._phase_numbers)}.json"
        command = [*self.system.bench_command, *self._resume_options, "--json", report_path,
                   "--warmup", "2s", *options]
        start_cpu_seconds = self.system.measure_cpu_seconds()
        process = Process(command, report_path.with_suffix(".log"),
                          client_cpus or resources.client_cpus)
        report = BenchRun(process, report_path).wait_for_report()
        time.sleep(settle_seconds)
        phase = Phase(report, Counter(report["measurements"]["counters"]),
                      self.system.measure_cpu_seconds() - start_cpu_seconds)
        log_progress(f"{self.system.name} {' '.join(map(str, options))}: "
                     f"{report['inserts_per_second']:.0f} inserts/s, "
                     f"{phase.counters['measured_scans']} scans, {phase.cpu_seconds:.1f} CPU s")
        if phase.counters["insert_errors"] or phase.counters["scan_errors"]:
            log_progress(f"{self.system.name} had failed requests:\n{process.read_log()}")
        self._resume_options = ["--resume", report_path]
        self._record_count += phase.counters["preloaded_records"]
        self._record_count += phase.counters["acknowledged_inserts"]
        return phase
