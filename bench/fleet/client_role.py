"""What a writer or dispatcher machine does during a run."""

import json
import os
import random
import re
import shlex
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet.machine import MachineRun, wait_for_exit
from fleet.report_exchange import (ReportMerger, fetch_report, get_report_path, publish_report,
                                   serve_reports)
from fleet.scenario import Fault, SideCommand, format_options
from fleet.timetable import TrafficPhase, sleep_until
from harness.script import log_failure, log_progress

_MAX_PROBED_SERVERS = 30
_HISTORY_RATE = 50
_TAIL_SAMPLE_SECONDS = 10
_REBUILD_POLL_SECONDS = 4
_MAX_BACKGROUND_TASKS = 32


class ClientRole:
    """The first writer also initializes the cluster, merges the reports and runs the checks."""

    def __init__(self, run: MachineRun) -> None:
        self._run = run
        self._is_first_writer = run.host == run.fleet.writers[0]
        self._shard_hosts = [*run.fleet.writers] * run.scenario.shards_per_writer
        self._shard_hosts += run.fleet.dispatchers
        self._live_shards = [index for index, host in enumerate(self._shard_hosts)
                             if host == run.host]
        self._merger = ReportMerger(run, self._shard_hosts)
        self._merge_thread = ThreadPoolExecutor(max_workers=1)
        self._resume_paths: dict[int, Path] = {}  # By shard.
        self._background = ThreadPoolExecutor(_MAX_BACKGROUND_TASKS)

    def run_phases(self) -> None:
        """Serves the reports of the finished steps until the end, even after a failure."""
        with serve_reports(self._run), self._background, self._merge_thread:
            with log_failure("the remaining steps"):
                self._run_steps()
            sleep_until(self._run.timetable.end)

    def _run_steps(self) -> None:
        scenario, timetable = self._run.scenario, self._run.timetable
        # A step without traffic prepares the dataset for the profile that follows it.
        profiles = [[f"--profile={traffic.profile}"] for traffic in scenario.traffic] + [[]]
        self._join_cluster()
        sleep_until(timetable.preload_start)
        self._run_step("preload", timetable.preload_start, timetable.floor_start,
                       "--seed", round(timetable.start), "--duration=0s",
                       *format_options({"route-prefix": "R", **scenario.dataset}), *profiles[0])
        if self._is_first_writer and scenario.retention:
            self._background.submit(self._set_retention)
        self._start_probe("idle", timetable.floor_start, scenario.floor_seconds)
        for phase, next_profile in zip(timetable.traffic_phases, profiles[1:]):
            self._run_traffic(phase)
            self._run_step(f"{phase.traffic.name}.resend", phase.end, phase.end,
                           "--duration=0s", *next_profile)
        self._run_step("read-back", timetable.read_back_start + 1, timetable.end,
                       "--duration=0s", "--read-back", "--timeout=30s",
                       *format_options(scenario.read_back))
        if self._is_first_writer and scenario.verifies_replicas:
            self._run_command("verify", timetable.read_back_start, "verify")

    def _join_cluster(self) -> None:
        """Gives all later commands the cluster id, as the manual recommends."""
        run = self._run
        if self._is_first_writer:
            self._run_command("init", run.timetable.init_time, "init",
                              *format_options(run.scenario.init))
            publish_report(run, run.work_directory / "init.log")
        sleep_until(run.timetable.init_time)
        path = run.work_directory / "init.output"
        if not fetch_report(run, run.fleet.writers[0], "init.log", path, run.timetable.floor_start):
            raise TimeoutError(f"{run.fleet.writers[0]} has not published the output of init")
        if not (match := re.search(r"^Seeds: (\w+)@", path.read_text(), re.MULTILINE)):
            raise OSError(f"init printed no seeds: {path.read_text()}")
        os.environ["RPSTORE_CLUSTER_ID"] = match[1]

    def _set_retention(self) -> None:
        start = self._run.timetable.floor_start
        self._run_command("retention", start, "config", "set", "retention",
                          self._run.scenario.retention, "--accept-data-loss")
        self._run_command("copies", start + self._run.scenario.settle_seconds / 2,
                          "copies", "delete", "--reason", "cutoff")

    def _run_traffic(self, phase: TrafficPhase) -> None:
        traffic = phase.traffic
        self._start_probe(traffic.name, phase.steady_start, traffic.steady_seconds)
        if self._is_first_writer:
            self._background.submit(self._check_history, phase)
            if traffic.watched_route:
                self._background.submit(self._count_tail_groups, phase)
            for fault in traffic.faults:
                if fault.kind == "loss":
                    self._background.submit(self._time_rebuild, phase, fault)
        for command in traffic.commands:
            self._start_side_command(phase, command)
        scan_shard_count = 0 if traffic.is_closed_loop else len(self._run.fleet.dispatchers)
        self._run_step(traffic.name, phase.start, phase.end, "--scan-shards", scan_shard_count,
                       f"--warmup={traffic.cold_start_seconds}s",
                       f"--duration={traffic.steady_seconds}s",
                       f"--cooldown={traffic.cooldown_seconds}s", *format_options(traffic.options))
        if traffic.is_closed_loop:
            self._fetch_merged_report(phase)

    def _fetch_merged_report(self, phase: TrafficPhase) -> None:
        """Closed-loop shards end at different records, so the next step resumes all of them."""
        run, name = self._run, phase.traffic.name
        path = run.work_directory / f"{name}.merged.json"
        if not fetch_report(run, run.fleet.writers[0], f"{name}.json", path, phase.end):
            raise TimeoutError(f"{run.fleet.writers[0]} has not published the report of {name}")
        self._resume_paths = dict.fromkeys(self._live_shards, path)

    def _run_step(self, name: str, start: float, deadline: float, *options: object) -> None:
        """Runs this machine's shards of `rpstore bench`, each resuming its previous step."""
        run, processes = self._run, {}
        if run.scenario.retention:
            options = (*options, f"--retention={run.scenario.retention}")
        for index in self._live_shards:
            resume = [f"--resume={self._resume_paths[index]}"] if self._resume_paths else []
            path = get_report_path(run, name, index)
            processes[index, path] = run.start_program(
                path.stem, "rpstore", "bench", "--shard", f"{index}/{len(self._shard_hosts)}",
                "--start-time", start, "--json", path, *resume, *options)
        for (index, path), process in processes.items():
            with log_failure(path.stem):
                wait_for_exit(process, deadline)
            process.kill()
            if not path.exists() or path.stat().st_size == 0:
                self._live_shards.remove(index)  # The next step has no report to resume.
                continue
            publish_report(run, path)
            run.save_file(path)
        log_progress(f"{name} ended")
        self._save_duration(name, start)
        self._resume_paths = {index: path for index, path in processes}
        if self._is_first_writer:
            self._merge_thread.submit(self._merger.merge_step, name, deadline)

    def _save_duration(self, name: str, start: float) -> None:
        path = self._run.work_directory / f"{name}.seconds"
        path.write_text(f"{time.time() - start:.1f}")
        self._run.save_file(path)

    def _run_command(self, log_name: str, start: float, *arguments: object,
                     program: str = "rpstore") -> None:
        sleep_until(start)
        with log_failure(log_name):
            process = self._run.start_program(log_name, program, *arguments)
            wait_for_exit(process, self._run.timetable.end)
            self._run.save_file(process.log_path)

    def _start_side_command(self, phase: TrafficPhase, command: SideCommand) -> None:
        hosts = self._run.fleet.writers[:command.machine_count]
        if self._run.host in hosts:
            arguments = command.arguments.replace("{index}", str(hosts.index(self._run.host)))
            self._background.submit(self._time_command, f"{phase.traffic.name}.{command.name}",
                                    phase.start + command.at_seconds, *shlex.split(arguments))

    def _time_command(self, log_name: str, start: float, *arguments: str) -> None:
        self._run_command(log_name, start, *arguments)
        self._save_duration(log_name, start)

    def _start_probe(self, name: str, start: float, seconds: int) -> None:
        fleet = self._run.fleet
        if self._run.host not in fleet.dispatchers or seconds == 0:
            return
        hosts = random.sample(fleet.servers, min(len(fleet.servers), _MAX_PROBED_SERVERS))
        self._background.submit(
            self._run_command, f"{name}.probe", start, "compare", "--seconds", seconds,
            "--hosts", ",".join(hosts), "--port", fleet.floor_port,
            "--rate", self._run.scenario.probe_rate, program="tcp_floor")

    def _count_tail_groups(self, phase: TrafficPhase) -> None:
        """Saves the number of groups that own the watched route's tail, by second."""
        traffic, counts = phase.traffic, {}
        low, high = (f"R{traffic.watched_route}/{year}-01-01T00:00:00Z" for year in (2200, 2201))
        for second in range(0, traffic.load_seconds + 1, _TAIL_SAMPLE_SECONDS):
            sleep_until(phase.start + second)
            with log_failure(f"listing the tail's buckets at second {second}"):
                process = self._run.start_program(f"{traffic.name}.tail-{second}", "rpstore",
                                                  "buckets", "--json", "--from", low, "--to", high)
                buckets = json.loads(wait_for_exit(process, phase.end))
                counts[second] = len({bucket["group"] for bucket in buckets})
        path = self._run.work_directory / f"{traffic.name}.tail-groups.json"
        path.write_text(json.dumps(counts))
        self._run.save_file(path)

    def _time_rebuild(self, phase: TrafficPhase, fault: Fault) -> None:
        """Saves the time from the loss of a server until every group has three replicas again."""
        name = f"{phase.traffic.name}.{fault.name}"
        with log_failure(f"the rebuild after {name}"):
            for second in range(2 * _REBUILD_POLL_SECONDS, fault.duration_seconds + 1,
                                _REBUILD_POLL_SECONDS):
                sleep_until(phase.start + fault.at_seconds + second)
                process = self._run.start_program(f"{name}.status-{second}", "rpstore", "status",
                                                  "--json")
                if not json.loads(wait_for_exit(process, phase.end))["groups_under_replicated"]:
                    path = self._run.work_directory / f"{name}.seconds"
                    path.write_text(str(second))
                    self._run.save_file(path)
                    return
            raise TimeoutError(f"groups lack a replica after {fault.duration_seconds} s")

    def _check_history(self, phase: TrafficPhase) -> None:
        """Covers the first second after an acknowledgment, which dispatchers cannot check."""
        name = phase.traffic.name
        path = self._run.work_directory / f"{name}.history"
        self._run_command(f"{name}.mixed", phase.start, "bench", "mixed", "--history", path,
                          "--rate", _HISTORY_RATE, f"--duration={phase.traffic.load_seconds}s")
        self._run_command(f"{name}.check", phase.start, "check", path)
