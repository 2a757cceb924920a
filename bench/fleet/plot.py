"""Plots one traffic phase over time: latency, throughput and each machine's resource use."""

from collections.abc import Sequence
from pathlib import Path

from matplotlib import rcParams  # type: ignore[import]
from matplotlib.axes import Axes  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

from fleet.results import MachineResult, Period
from fleet.timetable import TrafficPhase
from harness import Json
from harness.timeline import SCAN_CLASSES, Histogram

_FAILED_MS = 5000
_WINDOW_SECONDS = 2
_ROLE_COLORS = {"server": "0.3", "writer": "C1", "dispatcher": "C0"}
_USAGE_LABELS = {"busy_percent": "% busy", "packets": "packets/s", "sent_kb": "KB/s sent",
                 "sockets": "sockets"}


def _plot_requests(latency_axes: Axes, rate_axes: Axes, timeline: Sequence[Json]) -> None:
    starts = range(0, len(timeline) - _WINDOW_SECONDS + 1, _WINDOW_SECONDS)
    middles = [start + _WINDOW_SECONDS / 2 for start in starts]
    series: list[tuple[Sequence[str], str, str, int]] = [
        (SCAN_CLASSES, "scans", "C0", 100), (["insert"], "inserts", "C1", 1)]
    for names, label, color, scale in series:
        windows = [Histogram(timeline[start:start + _WINDOW_SECONDS], *names) for start in starts]
        for percent, style in ((99, "-"), (50, ":")):
            latencies = [min(window.compute_quantile_ms(percent / 100), _FAILED_MS)
                         for window in windows]
            latency_axes.semilogy(middles, latencies, style, color=color,
                                  label=f"{label}, p{percent}")
        rates = [window.success_count * scale / _WINDOW_SECONDS for window in windows]
        rate_axes.plot(middles, rates, color=color,
                       label=label if scale == 1 else f"{label} x {scale}")
    latency_axes.set(ylabel=f"ms ({_FAILED_MS:,} = failed)", ylim=(1, 2 * _FAILED_MS))
    rate_axes.set(ylabel="successful per second", ylim=(0, None))
    for axes in (latency_axes, rate_axes):
        axes.legend(loc="lower left", ncols=4)


def write_plot(path: Path, phase: TrafficPhase, timeline: Sequence[Json],
               machines: Sequence[MachineResult], periods: Sequence[Period]) -> None:
    rcParams.update({"svg.fonttype": "none", "font.size": 9})
    figure = Figure(figsize=(10, 11), layout="tight")
    all_axes = figure.subplots(6, 1, sharex=True, height_ratios=[2, 1, 1, 1, 1, 1])
    _plot_requests(all_axes[0], all_axes[1], timeline)
    for axes, (name, label) in zip(all_axes[2:], _USAGE_LABELS.items()):
        lines_by_role = {}
        for machine in machines:
            samples = [row for row in machine.usage if phase.start <= row["time"] <= phase.end]
            lines_by_role[machine.role], = axes.plot(
                [row["time"] - phase.start for row in samples], [row[name] for row in samples],
                color=_ROLE_COLORS[machine.role], linewidth=0.4)
        axes.set(ylabel=label, ylim=(0, None))
        axes.legend(lines_by_role.values(), lines_by_role.keys(), loc="upper left", ncols=3)
    for axes in all_axes:
        axes.yaxis.set_major_formatter("{x:,.0f}")
        for period in periods:
            axes.axvspan(period.start - phase.start, period.end - phase.start, color="0.9",
                         linewidth=0, zorder=0)
    for period in periods:
        all_axes[0].text(period.start - phase.start, _FAILED_MS, period.name, rotation=90, va="top")
    all_axes[-1].set(xlabel="seconds", xlim=(0, phase.traffic.load_seconds))
    figure.savefig(path, metadata={"Date": None})
