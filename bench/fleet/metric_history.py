"""A server's metrics throughout a traffic phase, and the table of all servers' by interval."""

import json
import math
import re
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from statistics import fmean

from fleet.figures import compute_quantile
from fleet.markdown import format_number, join_values, print_rows
from fleet.results import RunResult
from fleet.timetable import TrafficPhase, sleep_until
from harness import Json
from harness.timeline import Histogram

INTERVAL_SECONDS = 5
_GAUGES = ("connections", "loop_busy_ratio", "loop_queue_delay_seconds")
_COUNTER_SUFFIXES = ("_total", "_count", "_sum", "_cpu_seconds")
_USAGE_COLUMNS = ("busy_percent", "steal_percent", "packets", "retransmissions", "sockets")
_MIN_LISTED_RATE = 0.05
_EVENT_PATTERN = re.compile(r"placement_|handoffs_|leadership_|elections|broadcasts")

# By series and interval: a counter's increase per second, a gauge's last value, or None if the
# node did not answer.
History = Mapping[str, Sequence[float | None]]


def _select_series(samples: Mapping[str, float]) -> dict[str, float]:
    """Sums the counters and _GAUGES over the threads, under names such as `sent client write`."""
    sums: dict[str, float] = defaultdict(float)
    for series, value in samples.items():
        name = series.partition("{")[0].removeprefix("rpstore_")
        if name in _GAUGES or name.endswith(_COUNTER_SUFFIXES):
            labels = (label for key, label in re.findall(r'(\w+)="([^"]*)"', series)
                      if key != "thread")
            sums[" ".join([re.sub("(_messages)?_total$", "", name), *labels])] += value
    return sums


def _count_intervals(phase: TrafficPhase) -> int:
    return math.ceil(phase.traffic.load_seconds / INTERVAL_SECONDS)


def record_history(phase: TrafficPhase,
                   read_metrics: Callable[[], dict[str, float] | None]) -> History:
    """Returns at the end of the load. `read_metrics` returns None while the node is down."""
    rows: list[dict[str, float]] = []
    previous, previous_time = None, 0.0
    for index in range(_count_intervals(phase) + 1):
        rows.append({})
        if time.time() > (sample_time := phase.start + index * INTERVAL_SECONDS) + INTERVAL_SECONDS:
            continue
        sleep_until(sample_time)
        if samples := read_metrics():
            current, now = _select_series(samples), time.time()
            if previous and all(current.get(name, 0) >= value for name, value in previous.items()
                                if name not in _GAUGES):  # A restart resets the counters.
                rows[-1] = {name: value if name in _GAUGES
                            else (value - previous.get(name, 0)) / (now - previous_time)
                            for name, value in current.items()}
            previous, previous_time = current, now
    names = sorted({name for row in rows for name, value in row.items() if value})
    return {name: [float(f"{row.get(name, 0):.3g}") if row else None for row in rows[1:]]
            for name in names}


def _list_client_rows(phase: TrafficPhase, timeline: Sequence[Json]) -> list[list[str]]:
    intervals = [timeline[index * INTERVAL_SECONDS:][:INTERVAL_SECONDS]
                 for index in range(_count_intervals(phase))]
    names = sorted({name for second in timeline for name in second if name.startswith("insert")})
    inserts = [Histogram(interval, "insert") for interval in intervals]
    return [["insert p50 / p99", *(join_values(map(histogram.compute_quantile_ms, (0.5, 0.99)))
                                   for histogram in inserts)],
            *([f"failed: {name}", *(format_number(Histogram(interval, name).error_count)
                                    for interval in intervals)] for name in names)]


def _list_usage_rows(run: RunResult, phase: TrafficPhase, role: str) -> list[list[str]]:
    starts = [phase.start + index * INTERVAL_SECONDS for index in range(_count_intervals(phase))]
    intervals = [[usage for machine in run.list_machines(role)
                  if (usage := machine.compute_mean_usage(start, start + INTERVAL_SECONDS))]
                 for start in starts]
    return [[f"{role} {name}: median / maximum",
             *(join_values(compute_quantile([usage[name] for usage in means], quantile)
                           for quantile in (0.5, 1)) for means in intervals)]
            for name in _USAGE_COLUMNS]


def _list_metric_rows(histories: Sequence[History], interval_count: int) -> list[list[str]]:
    columns: list[Counter[str]] = []
    for index in range(interval_count):
        rows = [{name: value for name, values in history.items()
                 if (value := values[index]) is not None} for history in histories]
        columns.append(Counter({name: fmean(row.get(name, 0) for row in rows if row)
                                for name in set().union(*rows)}))
    return [[name, *(format_number(column[name]) for column in columns)]
            for name in sorted(set().union(*columns))
            if name in _GAUGES or max(column[name] for column in columns) >= _MIN_LISTED_RATE]


def _list_event_rows(histories: Sequence[History], interval_count: int) -> list[list[str]]:
    names = sorted(filter(_EVENT_PATTERN.match, set[str]().union(*histories)))
    return [[f"all servers, in {INTERVAL_SECONDS} s: {name}",
             *(str(round(INTERVAL_SECONDS * sum(history[name][index] or 0
                                                for history in histories if name in history)))
               for index in range(interval_count))] for name in names]


def print_history(run: RunResult, phase: TrafficPhase, timeline: Sequence[Json]) -> None:
    histories = list(map(json.loads, run.read_files(f"{phase.traffic.name}.history.json")))
    interval_count = _count_intervals(phase)
    print_rows(["From second (metrics: the mean server, per second)",
                *(str(index * INTERVAL_SECONDS) for index in range(interval_count))],
               [*_list_client_rows(phase, timeline), *_list_usage_rows(run, phase, "server"),
                *_list_usage_rows(run, phase, "writer"),
                *_list_metric_rows(histories, interval_count),
                *_list_event_rows(histories, interval_count)])
