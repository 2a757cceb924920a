"""Reads the files that were collected from the machines."""

import gzip
import json
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from fleet.scenario import read_variants
from fleet.timetable import Timetable, TrafficPhase
from fleet.usage import COLUMNS, Usage, read_usage
from harness import Json


@dataclass(frozen=True)
class Period:
    """A fault or another event, with Unix times."""

    name: str
    start: float
    end: float


@dataclass(frozen=True)
class MachineResult:
    host: str
    role: str
    directory: Path
    usage: list[Usage]

    def compute_mean_usage(self, start: float, end: float) -> Usage | None:
        samples = [sample for sample in self.usage if start < sample["time"] <= end]
        if not samples:
            return None
        return {name: fmean(sample[name] for sample in samples) for name in COLUMNS}

    def read_files(self, pattern: str) -> list[str]:
        """Returns the content of each saved file whose name matches the glob `pattern`."""
        return [gzip.decompress(path.read_bytes()).decode(errors="replace")
                for path in sorted(self.directory.glob(f"{pattern}.gz"))]


class RunResult:
    def __init__(self, directories: Sequence[Path]) -> None:
        descriptions = [json.loads((path / "run.json").read_text()) for path in directories]
        self.name = directories[0].name
        variant = descriptions[0].get("variant", "")
        self.build = f"{descriptions[0]['build']} {variant}".strip()
        self.scenario = read_variants(directories[0] / "scenario.toml",
                                      descriptions[0]["server_count"])[variant]
        self.timetable = Timetable(self.scenario, descriptions[0]["start"])
        self.machines = [MachineResult(description["host"], description["role"], path,
                                       read_usage(path.parent / "usage.csv"))
                         for description, path in zip(descriptions, directories)]

    def read_files(self, name: str) -> list[str]:
        """Returns the content of the saved file `name` from each machine that has it."""
        return [text for machine in self.machines for text in machine.read_files(name)]

    def list_machines(self, role: str) -> list[MachineResult]:
        return [machine for machine in self.machines if machine.role == role]

    def read_report(self, step_name: str) -> Json | None:
        return next(map(json.loads, self.read_files(f"{step_name}.json")), None)

    def list_failures(self) -> list[str]:
        return [f"{machine.host}: {line}" for machine in self.machines
                for line in (machine.directory / "progress.txt").read_text().splitlines()
                if " FAILED: " in line]

    def list_periods(self, phase: TrafficPhase, external_faults: Sequence[Period]) -> list[Period]:
        traffic = phase.traffic
        periods = [fault for fault in external_faults if phase.start <= fault.start < phase.end]
        for fault in traffic.faults:
            hit_count = sum((machine.directory / f"{traffic.name}.{fault.name}.injected").exists()
                            for machine in self.machines)
            start = phase.start + fault.at_seconds
            periods.append(Period(f"{fault.name} ({hit_count} hit)", start,
                                  start + fault.duration_seconds))
        for command in traffic.commands:
            if command.duration_seconds:
                start = phase.start + command.at_seconds
                periods.append(Period(command.name, start, start + command.duration_seconds))
        return sorted(periods, key=lambda period: period.start)


def read_runs(directory: Path) -> list[RunResult]:
    """`directory` contains a copy of each machine's output directory, at any depth."""
    directories_by_run = defaultdict(list)
    for path in sorted(directory.rglob("run-*/progress.txt")):
        directories_by_run[path.parent.name].append(path.parent)
    return [RunResult(directories) for _, directories in sorted(directories_by_run.items())]
