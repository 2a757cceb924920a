"""Prints where the time of one run went: by step, by phase of a scan, and by machine."""

import json
import re
from collections import Counter
from collections.abc import Sequence
from statistics import fmean

from fleet.figures import compute_class_quantiles, compute_quantile, read_probe_samples, sum_metric
from fleet.markdown import format_number, join_values, print_rows
from fleet.metric_history import print_history
from fleet.results import MachineResult, RunResult
from fleet.timetable import TrafficPhase
from harness import Json
from harness.timeline import SCAN_CLASSES, Histogram

_MACHINE_QUANTILES = (0.5, 0.9, 1)
_SCAN_RANKS = (("typical", 0.45, 0.55), ("slowest 1%", 0.99, 1))
_TIME_COLUMNS = ("busy_percent", "rpstore_percent", "user_percent", "kernel_percent",
                 "steal_percent", "disk_wait_percent")
_LISTED_MACHINE_COUNT = 5


def _join_machine_quantiles(values: Sequence[float]) -> str:
    return join_values(compute_quantile(values, quantile) for quantile in _MACHINE_QUANTILES)


def _format_usage(machine: MachineResult, phase: TrafficPhase) -> str:
    usage = machine.compute_mean_usage(phase.steady_start, phase.steady_end) or {}
    return join_values(usage[name] for name in ("busy_percent", "steal_percent") if usage) or "-"


def print_step_durations(run: RunResult) -> None:
    rows = []
    for name in ("preload", "read-back"):
        seconds = {machine.host: float(text) for machine in run.machines
                   for text in machine.read_files(f"{name}.seconds")}
        rows.append([name, _join_machine_quantiles(list(seconds.values())),
                     max(seconds, key=seconds.__getitem__, default="-")])
    print_rows(["Step", "Seconds until half / 90% / all of the clients ended", "Last"], rows)


def _sum_bands(bands: Sequence[tuple[int, Json]], low: float, high: float) -> Counter[str]:
    """Sums the latency bands that overlap the quantiles from `low` to `high`."""
    scan_count = sum(totals["scans"] for _, totals in bands)
    sums: Counter[str] = Counter()
    rank = 0
    for _, totals in bands:
        if rank < high * scan_count and rank + totals["scans"] > low * scan_count:
            sums.update(totals)
        rank += totals["scans"]
    return sums


def _print_scan_phases(breakdowns: Json) -> None:
    sums_by_label = {f"{name}, {label}": _sum_bands(breakdowns[name]["bands"], low, high)
                     for name in SCAN_CLASSES if name in breakdowns
                     for label, low, high in _SCAN_RANKS}
    names = sorted({name for sums in sums_by_label.values() for name in sums} - {"scans"},
                   key=lambda name: (name != "latency_us", not name.endswith("_us"), name))
    print_rows(["Mean per scan", *(name.replace("_us", ", ms") for name in names)],
               ([label, *(format_number(sums[name] / sums["scans"]
                                        / (1000 if name.endswith("_us") else 1)) for name in names)]
                for label, sums in sums_by_label.items()))


def _print_machine_time(run: RunResult, phase: TrafficPhase) -> None:
    rows = []
    for role in ("server", "writer", "dispatcher"):
        means = [usage for machine in run.list_machines(role)
                 if (usage := machine.compute_mean_usage(phase.steady_start, phase.steady_end))]
        rows.append([role, *(_join_machine_quantiles([usage[name] for usage in means])
                             for name in _TIME_COLUMNS)])
    print_rows(["Median / 90th percentile / busiest machine", *_TIME_COLUMNS], rows)


def _print_slowest_servers(run: RunResult, phase: TrafficPhase, breakdowns: Json) -> None:
    counts = Counter(scan["slowest_node"].partition(":")[0]
                     for breakdown in breakdowns.values() for scan in breakdown["slowest"])
    servers = sorted(run.list_machines("server"), key=lambda server: -counts[server.host])
    print_rows([f"Server that delayed most of the {counts.total()} slowest scans", "Scans",
                "% busy / % stolen", "Syncs per second"],
               ([server.host, str(counts[server.host]), _format_usage(server, phase),
                 format_number(sum_metric([server], phase, "wal_sync_seconds_count")
                               / phase.traffic.steady_seconds)]
                for server in servers[:_LISTED_MACHINE_COUNT]))


def _compute_message_rates(servers: Sequence[MachineResult],
                           phase: TrafficPhase) -> Counter[str]:
    """Returns the mean server's received and sent messages per second, by peer and type."""
    rates: Counter[str] = Counter()
    for server in servers:
        for text in server.read_files(f"{phase.traffic.name}.metrics.json"):
            for series, count in json.loads(text).items():
                if re.match(r"rpstore_(received|sent)_messages_total", series):
                    labels = dict(re.findall(r'(\w+)="([^"]*)"', series))
                    rates[f"{labels['peer']} {labels['type']}"] += (
                        count / phase.traffic.steady_seconds / len(servers))
    return rates


def _print_messages(run: RunResult, phase: TrafficPhase) -> None:
    def get_usage(server: MachineResult, name: str) -> float:
        return (server.compute_mean_usage(phase.steady_start, phase.steady_end) or {}).get(name, 0)

    servers = sorted(run.list_machines("server"),
                     key=lambda server: -get_usage(server, "busy_percent"))
    columns = {"Mean server": servers} | {
        f"{server.host} ({_format_usage(server, phase)})": [server]
        for server in servers[:_LISTED_MACHINE_COUNT]}
    rates = [_compute_message_rates(machines, phase) for machines in columns.values()]
    rows = [[name, *(format_number(fmean(get_usage(server, name) for server in machines))
                     for machines in columns.values())] for name in ("packets", "retransmissions")]
    rows += [[name, *(format_number(column[name]) for column in rates)]
             for name, _ in sum(rates, Counter()).most_common()]
    print_rows(["Received and sent per second (% busy / % stolen)", *columns], rows)


def _read_timeline(machine: MachineResult, phase: TrafficPhase, start: int,
                   end: int | None) -> list[Json]:
    """Returns the seconds from `start` to `end` of all of the machine's shards."""
    return [second for text in machine.read_files(f"{phase.traffic.name}.shard*.json")
            for second in json.loads(text)["measurements"]["timeline"][start:end]]


def _print_clients(run: RunResult, phase: TrafficPhase) -> None:
    start = phase.traffic.cold_start_seconds
    end = start + phase.traffic.steady_seconds
    rows = []
    for machine in run.list_machines("dispatcher"):
        steady = _read_timeline(machine, phase, start, end)
        samples = read_probe_samples([machine], phase.traffic.name)
        rows.append([machine.host, _format_usage(machine, phase),
                     join_values(compute_class_quantiles(steady, 0.5)),
                     join_values(compute_class_quantiles(steady)),
                     join_values(min((compute_quantile(values, 0.99)
                                      for name, values in samples.items() if name.startswith(size)),
                                     default=float("nan")) for size in ("small", "large"))])
    print_rows(["Dispatcher", "% busy / % stolen", "Scan p50", "Scan p99",
                "Best probe p99: small / large"], rows)
    writers = [(Histogram(_read_timeline(machine, phase, 0, None), "insert").error_count,
                Histogram(_read_timeline(machine, phase, start, end), "insert")
                .compute_quantile_ms(), machine) for machine in run.list_machines("writer")]
    writers.sort(key=lambda writer: writer[:2], reverse=True)
    print_rows(["Worst writers", "% busy / % stolen", "Failed inserts", "Steady insert p99"],
               ([machine.host, _format_usage(machine, phase), str(failures), format_number(p99)]
                for failures, p99, machine in writers[:_LISTED_MACHINE_COUNT]))


def print_phase_breakdown(run: RunResult, phase: TrafficPhase, measurements: Json) -> None:
    _print_scan_phases(measurements["scan_breakdowns"])
    _print_machine_time(run, phase)
    _print_slowest_servers(run, phase, measurements["scan_breakdowns"])
    _print_messages(run, phase)
    _print_clients(run, phase)
    print_history(run, phase, measurements["timeline"])
