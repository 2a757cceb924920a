#!/usr/bin/python3
"""Runs stages of stages.py and their dependencies concurrently, with logs in build/logs.

A failure stops only the stages that depend on it. The exit status is 0 if every stage passed.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil  # type: ignore[import]

from stages import MAX_RESERVED_SHARE, STAGES, Stage

# With fewer CPUs, the stages run in sequence and each uses all of them.
MIN_CPUS_FOR_OVERLAP = 8
TIMEOUT_CPU_COUNT = 32  # See Stage.timeout_minutes.
# One stage fills the CPUs, and the others use them during its serial steps. More need more memory.
MAX_UNTIMED_STAGES = 3
NONCRITICAL_NICENESS = 10
POLL_INTERVAL_SECONDS = 0.5
SUMMARY_LINE_COUNT = 2


@dataclass
class Run:
    stage: Stage
    process: subprocess.Popen[bytes]
    log_path: Path
    start_seconds: float
    reserved_cpus: Sequence[int]
    duration_seconds: float = 0
    cpu_seconds: float = 0

    def list_processes(self) -> list[psutil.Process]:
        root = psutil.Process(self.process.pid)
        return [root, *root.children(recursive=True)]

    def kill(self) -> None:
        for process in self.list_processes():
            with suppress(psutil.Error):
                process.kill()

    def set_cpus(self, cpus: Sequence[int]) -> None:
        for process in self.list_processes():
            with suppress(psutil.Error, ProcessLookupError, PermissionError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, cpus)


def select_stages(stages: Sequence[Stage], names: Iterable[str]) -> list[Stage]:
    """Returns the named stages and their dependencies, which precede them in `stages`."""
    selected_names = set(names)
    for stage in reversed(stages):
        if stage.name in selected_names:
            selected_names.update(stage.dependencies)
    return [stage for stage in stages if stage.name in selected_names]


def format_minutes(seconds: float) -> str:
    return "{}:{:02}".format(*divmod(round(seconds), 60))


class Scheduler:
    def __init__(self, stages: Sequence[Stage], cpus: Sequence[int], log_directory: Path) -> None:
        self._cpus = cpus
        self._can_overlap = len(cpus) >= MIN_CPUS_FOR_OVERLAP
        self._log_directory = log_directory
        self._start_time = time.monotonic()
        self._pending = list(stages)
        self._running: list[Run] = []
        self._finished: list[Run] = []

    def run_stages(self) -> bool:
        """Returns whether every stage passed."""
        self._log_directory.mkdir(parents=True, exist_ok=True)
        try:
            while self._start_ready_stages():
                time.sleep(POLL_INTERVAL_SECONDS)
                self._kill_overdue_stages()
                self._collect_finished_stages()
        finally:
            for run in self._running:
                for process in run.list_processes():
                    with suppress(psutil.Error):
                        process.terminate()
        failed_runs = [run for run in self._finished if run.process.returncode != 0]
        for run in failed_runs:
            print(f"\n===== Log of {run.stage.name}\n{run.log_path.read_text(errors='replace')}")
            print(f"To repeat it: scripts/run_stages.py {run.stage.name}")
        self._print_summary()
        return not failed_runs

    def _get_elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    def _has_capacity_for(self, stage: Stage) -> bool:
        if not self._can_overlap:
            return not self._running
        if stage.is_timed:
            share = stage.reserved_share + sum(run.stage.reserved_share for run in self._running)
            return share <= MAX_RESERVED_SHARE
        # A critical stage follows another one, so it exceeds the limit by at most their number.
        return (stage.is_critical
                or sum(not run.stage.is_timed for run in self._running) < MAX_UNTIMED_STAGES)

    def _list_unreserved_cpus(self) -> list[int]:
        reserved_cpus = {cpu for run in self._running for cpu in run.reserved_cpus}
        return [cpu for cpu in self._cpus if cpu not in reserved_cpus]

    def _start_ready_stages(self) -> bool:
        """Returns whether any stage is running afterwards."""
        passed_names = {run.stage.name for run in self._finished if run.process.returncode == 0}
        for stage in list(self._pending):
            if passed_names.issuperset(stage.dependencies) and self._has_capacity_for(stage):
                self._pending.remove(stage)
                self._start_stage(stage)
        # Repeated at every poll, since a process that forks meanwhile passes on its former CPUs.
        for run in self._running:
            if not run.stage.is_timed:
                run.set_cpus(self._list_unreserved_cpus())
        return bool(self._running)

    def _start_stage(self, stage: Stage) -> None:
        niceness = 0 if stage.is_timed or stage.is_critical else NONCRITICAL_NICENESS
        cpus = self._list_unreserved_cpus()
        if stage.is_timed and self._can_overlap:
            cpus = cpus[:round(len(self._cpus) * stage.reserved_share)]
        job_count = len(cpus if stage.is_timed else self._cpus)
        command = ["taskset", "--cpu-list", ",".join(map(str, cpus)),
                   "nice", "-n", str(niceness), "bash", "-c", stage.command]
        log_path = self._log_directory / f"{stage.name}.log"
        with log_path.open("wb") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                       env={**os.environ, "JOBS": str(job_count)})
        self._running.append(Run(stage, process, log_path, self._get_elapsed_seconds(),
                                 cpus if stage.is_timed else ()))
        self._print_event(f"{stage.name} started, with its log in {log_path}")

    def _kill_overdue_stages(self) -> None:
        scale = max(1, TIMEOUT_CPU_COUNT / len(self._cpus))
        for run in self._running:
            timeout_seconds = 60 * run.stage.timeout_minutes * scale
            if self._get_elapsed_seconds() - run.start_seconds <= timeout_seconds:
                continue
            with run.log_path.open("a") as log:
                print(f"\nKilled after its timeout of {format_minutes(timeout_seconds)}, in:",
                      file=log)
                for process in run.list_processes():
                    with suppress(psutil.Error):
                        print(" ".join(process.cmdline())[:200], file=log)
            run.kill()

    def _collect_finished_stages(self) -> None:
        for run in list(self._running):
            pid, wait_status, usage = os.wait4(run.process.pid, os.WNOHANG)
            if pid == 0:
                continue
            run.process.returncode = os.waitstatus_to_exitcode(wait_status)
            run.duration_seconds = self._get_elapsed_seconds() - run.start_seconds
            run.cpu_seconds = usage.ru_utime + usage.ru_stime
            self._running.remove(run)
            self._finished.append(run)
            self._print_event(f"{run.stage.name} {'FAILED' if wait_status else 'passed'}"
                              f" in {format_minutes(run.duration_seconds)}")
            lines = [line for line in run.log_path.read_text(errors="replace").splitlines() if line]
            for line in lines[-SUMMARY_LINE_COUNT:]:
                print(line, flush=True)

    def _print_event(self, text: str) -> None:
        print(f"[{format_minutes(self._get_elapsed_seconds()):>5}] {text}", flush=True)

    def _print_summary(self) -> None:
        row_format = "{:<18}{:>7}{:>10}{:>13}  {}"
        print("\n" + row_format.format("Stage", "Start", "Duration", "CPU-minutes", "Result"))
        for run in sorted(self._finished, key=lambda run: run.start_seconds):
            print(row_format.format(run.stage.name, format_minutes(run.start_seconds),
                                    format_minutes(run.duration_seconds),
                                    f"{run.cpu_seconds / 60:.1f}",
                                    "FAILED" if run.process.returncode else "passed"))
        for stage in self._pending:
            print(row_format.format(stage.name, "", "", "", "not run: a dependency failed"))
        print(row_format.format("total", "", format_minutes(self._get_elapsed_seconds()),
                                f"{sum(run.cpu_seconds for run in self._finished) / 60:.1f}",
                                f"on {len(self._cpus)} CPUs"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=[stage.name for stage in STAGES])
    stages = select_stages(STAGES, parser.parse_args().names)
    os.chdir(Path(__file__).resolve().parents[1])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    scheduler = Scheduler(stages, sorted(os.sched_getaffinity(0)), Path("build/logs"))
    sys.exit(0 if scheduler.run_stages() else 1)


if __name__ == "__main__":
    main()
