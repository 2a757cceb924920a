#!/usr/bin/python3
"""Turns the files of run_fleet.py into a table, and a plot and a CSV file per traffic phase.

Times are in ms, and four figures are the four scan size classes. With several runs of a build, a
cell has their median and, in parentheses, their maximum. Exits with 1 if a step failed.
"""

import argparse
import csv
import math
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from statistics import median_high

from fleet.figures import list_rows
from fleet.markdown import join_values, print_rows
from fleet.plot import write_plot
from fleet.results import Period, RunResult, read_runs
from fleet.time_breakdown import print_phase_breakdown, print_step_durations
from fleet.timetable import TrafficPhase
from fleet.usage import COLUMNS


def format_cell(runs: Sequence[Sequence[float]]) -> str:
    columns = [[value for value in column if not math.isnan(value)] or [math.nan]
               for column in zip(*runs)]
    medians = join_values(median_high(column) for column in columns)
    maxima = join_values(max(column) for column in columns)
    return medians if maxima == medians else f"{medians} ({maxima})"


def print_table(runs: Sequence[RunResult], external_faults: Sequence[Period]) -> None:
    builds = list(dict.fromkeys(run.build for run in runs))
    cells: dict[str, dict[str, list[Sequence[float]]]] = defaultdict(lambda: defaultdict(list))
    for run in runs:
        for label, values in list_rows(run, external_faults):
            cells[label][run.build].append(values)
    print_rows(["Measure", *builds], ([label, *(format_cell(row[build]) for build in builds)]
                                      for label, row in cells.items()))


def write_usage_table(path: Path, run: RunResult, phase: TrafficPhase) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["host", "role", *COLUMNS])
        for machine in run.machines:
            if usage := machine.compute_mean_usage(phase.steady_start, phase.steady_end):
                writer.writerow([machine.host, machine.role,
                                 *(round(value) for value in usage.values())])


def report_run(run: RunResult, external_faults: Sequence[Period], directory: Path) -> bool:
    """Prints each step's summary, with its slowest scans. Returns whether all steps succeeded."""
    failures = run.list_failures()
    print(f"\n## {run.name}, {run.build}")
    print_step_durations(run)
    for phase in run.timetable.traffic_phases:
        name = phase.traffic.name
        print(f"\n### {name}\n")
        print(*run.read_files(f"{name}.log"), *run.read_files(f"{name}.check.log"), sep="")
        for counts in run.read_files(f"{name}.tail-groups.json"):
            print(f"groups of the tail of route {phase.traffic.watched_route}, by second: {counts}")
        for command in phase.traffic.commands:
            seconds = ", ".join(run.read_files(f"{name}.{command.name}.seconds"))
            print(f"\n{command.name}, in {seconds} s:",
                  *run.read_files(f"{name}.{command.name}.log"), sep="\n")
        write_usage_table(directory / f"{run.name}-{name}.csv", run, phase)
        if report := run.read_report(name):
            print_phase_breakdown(run, phase, report["measurements"])
            write_plot(directory / f"{run.name}-{name}.svg", phase,
                       report["measurements"]["timeline"], run.machines,
                       run.list_periods(phase, external_faults))
    step_names = ["preload", *(traffic.name for traffic in run.scenario.traffic), "read-back"]
    failures += [f"{name} has no merged report" for name in step_names if not run.read_report(name)]
    print(*run.read_files("verify.log"), *failures, sep="\n")
    return not failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path,
                        help="has every machine's --output-directory, and receives the plots")
    parser.add_argument("--fault", nargs=3, action="append", default=[],
                        metavar=("NAME", "START", "END"),
                        help="a fault that was injected from outside, with Unix times")
    options = parser.parse_args()
    faults = [Period(name, float(start), float(end)) for name, start, end in options.fault]
    if not (runs := read_runs(options.directory)):
        parser.error(f"{options.directory} contains no output of run_fleet.py")
    print_table(runs, faults)
    if not all([report_run(run, faults, options.directory) for run in runs]):
        raise SystemExit(1)


if __name__ == "__main__":
    main()
