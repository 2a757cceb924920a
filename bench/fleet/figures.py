"""Computes the rows of the result table for one run."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from statistics import median

from fleet.results import MachineResult, Period, RunResult
from fleet.timetable import TrafficPhase
from harness import Json
from harness.timeline import SCAN_CLASSES, Histogram

Row = tuple[str, Sequence[float]]

_WINDOW_SECONDS = 10
_FAILOVER_SECONDS = 5
_SURGE_RECOVERY_SECONDS = 2
_USAGE_COLUMNS = ("busy_percent", "rpstore_percent", "packets", "sent_kb", "sockets")


def compute_quantile(values: Sequence[float], quantile: float) -> float:
    return sorted(values)[math.ceil(quantile * len(values)) - 1] if values else math.nan


def read_probe_samples(machines: Sequence[MachineResult], name: str) -> dict[str, list[float]]:
    """Returns the latencies in ms by strategy. A probe that failed has printed no JSON."""
    samples: dict[str, list[float]] = defaultdict(list)
    for text in (text for machine in machines for text in machine.read_files(f"{name}.probe.log")):
        for strategy, latencies_us in json.loads(text if text.startswith("{") else "{}").items():
            samples[strategy] += [latency_us / 1000 for latency_us in latencies_us]
    return dict(sorted(samples.items()))


def sum_metric(machines: Sequence[MachineResult], phase: TrafficPhase, name: str) -> float:
    """Returns the change of the metric during the steady load, over all of its series."""
    return float(sum(value for machine in machines
                     for text in machine.read_files(f"{phase.traffic.name}.metrics.json")
                     for series, value in json.loads(text).items()
                     if series.partition("{")[0] == f"rpstore_{name}"))


def _count_failures(timeline: Sequence[Json]) -> list[float]:
    return [Histogram(timeline, "insert").error_count,
            Histogram(timeline, *SCAN_CLASSES).error_count]


def compute_class_quantiles(timeline: Sequence[Json], quantile: float = 0.99) -> list[float]:
    return [Histogram(timeline, name).compute_quantile_ms(quantile) for name in SCAN_CLASSES]


def _compute_pooled_p99(timeline: Sequence[Json]) -> list[float]:
    return [Histogram(timeline, *names).compute_quantile_ms()
            for names in (SCAN_CLASSES, ["scan_history"])]


def _compute_worst_window_p99(timeline: Sequence[Json]) -> float:
    starts = range(max(1, len(timeline) - _WINDOW_SECONDS + 1))
    windows = (timeline[start:start + _WINDOW_SECONDS] for start in starts)
    return max(Histogram(window, *SCAN_CLASSES).compute_quantile_ms() for window in windows)


def _list_probe_rows(run: RunResult, name: str) -> Iterator[Row]:
    for strategy, samples in read_probe_samples(run.machines, name).items():
        yield (f"probe {strategy}: p50 / p90 / p99 / samples",
               [*(compute_quantile(samples, quantile) for quantile in (0.5, 0.9, 0.99)),
                len(samples)])


def _list_steady_rows(phase: TrafficPhase, measurements: Json) -> Iterator[Row]:
    start = phase.traffic.cold_start_seconds
    timeline, latencies = measurements["timeline"], measurements["latencies"]
    steady = timeline[start:start + phase.traffic.steady_seconds]
    yield "cold start: failed inserts / scans", _count_failures(timeline[:start])
    yield ("second 10 to 20: scan p99",
           compute_class_quantiles(timeline[_WINDOW_SECONDS:2 * _WINDOW_SECONDS]))
    yield "failed inserts / scans", _count_failures(steady)
    yield "scan p50", compute_class_quantiles(steady, 0.5)
    yield "scan p90", compute_class_quantiles(steady, 0.9)
    yield "scan p99", compute_class_quantiles(steady)
    yield "pooled scan p99: all / history", _compute_pooled_p99(steady)
    counts = {name: histogram["count"] for name, histogram in latencies.items()}
    scan_count = max(1, sum(counts.get(name, 0) for name in SCAN_CLASSES))
    yield ("% of scans with a forward / with an IAM",
           [100 * counts.get(name, 0) / scan_count for name in ("scan_forwarded", "scan_adjusted")])
    for suffix, label in (("busiest", "the busiest route"), ("others", "the other routes")):
        yield (f"scan p99 of {label}",
               [latencies.get(f"{name}_{suffix}", {"p99_ms": math.nan})["p99_ms"] or math.inf
                for name in SCAN_CLASSES])
    inserts = Histogram(steady, "insert")
    yield "insert p50 / p99", [inserts.compute_quantile_ms(quantile) for quantile in (0.5, 0.99)]


def _list_surge_rows(phase: TrafficPhase, report: Json) -> Iterator[Row]:
    if not (seconds := round(report["run"]["surge_seconds"])):
        return
    timeline = report["measurements"]["timeline"][round(phase.steady_end - phase.start):]
    yield ("surge: offered / failed inserts per second",
           [report["run"]["surge_rate"], _count_failures(timeline[:seconds])[0] / seconds])
    yield "surge: scan p99", compute_class_quantiles(timeline[:seconds])
    after = timeline[seconds + _SURGE_RECOVERY_SECONDS:][:_WINDOW_SECONDS]
    yield "2 s after the surge: failed inserts / scans", _count_failures(after)
    yield "2 s after the surge: scan p99", compute_class_quantiles(after)


def _list_period_rows(phase: TrafficPhase, timeline: Sequence[Json],
                      period: Period) -> Iterator[Row]:
    """The rows include the 10 s after the period, in which a restarted node catches up."""
    seconds = timeline[int(period.start - phase.start):
                       int(period.end - phase.start) + _WINDOW_SECONDS]
    yield f"{period.name}: failed inserts / scans", _count_failures(seconds)
    yield (f"{period.name}: pooled scan p99 in the worst 10 s / the same after 5 s / longest write",
           [_compute_worst_window_p99(seconds),
            _compute_worst_window_p99(seconds[_FAILOVER_SECONDS:]),
            Histogram(seconds, "insert").max_ms])


def _list_rebuild_rows(run: RunResult, phase: TrafficPhase,
                       timeline: Sequence[Json]) -> Iterator[Row]:
    for fault in (fault for fault in phase.traffic.faults if fault.kind == "loss"):
        seconds = next(map(int, run.read_files(f"{phase.traffic.name}.{fault.name}.seconds")),
                       math.inf)
        rebuild = timeline[fault.at_seconds:][
            _FAILOVER_SECONDS:int(min(seconds, fault.duration_seconds))]
        yield f"{fault.name}: seconds until it is rebuilt", [seconds]
        yield f"{fault.name}: scan p99 meanwhile", compute_class_quantiles(rebuild)
        yield f"{fault.name}: pooled scan p99: all / history", _compute_pooled_p99(rebuild)


def _list_cost_rows(run: RunResult, phase: TrafficPhase, report: Json) -> Iterator[Row]:
    seconds, insert_rate = phase.traffic.steady_seconds, report["inserts_per_second"]
    cores = sum_metric(run.machines, phase, "process_cpu_seconds") / seconds
    yield ("inserts per second / servers' cores / their us per insert, with the scans",
           [insert_rate, cores, 1e6 * cores / insert_rate if insert_rate else math.nan])
    footprints = [json.loads(text)
                  for text in run.read_files(f"{phase.traffic.name}.footprint.json")]
    read_bytes = sum_metric(run.machines, phase, "process_read_bytes")
    yield ("per server: mean KB/s read from disk / most MiB on disk / most MiB resident",
           [read_bytes / 1000 / seconds / len(run.list_machines("server")),
            *(max((footprint[name] for footprint in footprints), default=math.nan)
              for name in ("disk_mib", "resident_mib"))])


def _list_usage_rows(run: RunResult, phase: TrafficPhase) -> Iterator[Row]:
    yield ("elections / leadership transfers / handoffs",
           [sum_metric(run.machines, phase, name) for name in
            ("elections_total", "leadership_transfers_total", "handoffs_committed_total")])
    for role, statistic in (("server", "median"), ("server", "maximum"), ("writer", "maximum"),
                            ("dispatcher", "maximum")):
        means = [usage for machine in run.machines if machine.role == role
                 and (usage := machine.compute_mean_usage(phase.steady_start, phase.steady_end))]
        columns = ([usage[name] for usage in means] or [math.nan] for name in _USAGE_COLUMNS)
        yield (f"{role}s, {statistic}: % busy / % in rpstore / packets/s / KB/s sent / sockets",
               [median(values) if statistic == "median" else max(values) for values in columns])


def list_rows(run: RunResult, external_faults: Sequence[Period]) -> Iterator[Row]:
    """Omits the rows of a step that has no merged report."""
    if report := run.read_report("preload"):
        counters = report["measurements"]["counters"]
        yield ("preload: records / seconds / resent records",
               [counters["preloaded_records"], report["preload_seconds"],
                counters.get("preload_errors", 0)])
    yield from ((f"idle: {label}", values) for label, values in _list_probe_rows(run, "idle"))
    for phase in run.timetable.traffic_phases:
        if not (report := run.read_report(phase.traffic.name)):
            continue
        measurements = report["measurements"]
        rows = [*_list_steady_rows(phase, measurements), *_list_probe_rows(run, phase.traffic.name),
                *_list_usage_rows(run, phase), *_list_cost_rows(run, phase, report),
                *_list_surge_rows(phase, report),
                *_list_rebuild_rows(run, phase, measurements["timeline"])]
        for period in run.list_periods(phase, external_faults):
            rows += _list_period_rows(phase, measurements["timeline"], period)
        rows.append(("records checked / violations",
                     [measurements["counters"].get("checked_records", 0),
                      measurements["violation_count"]]))
        yield from ((f"{phase.traffic.name}: {label}", values) for label, values in rows)
    if report := run.read_report("read-back"):
        counters = report["measurements"]["counters"]
        yield ("read-back: records / failed scans / violations",
               [counters.get("read_back_records", 0), counters.get("read_back_errors", 0),
                report["measurements"]["violation_count"]])
        if run.scenario.retention:
            yield "read-back: expired records", [counters.get("expired_records", 0)]
