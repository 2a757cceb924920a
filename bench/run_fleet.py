#!/usr/bin/python3
"""Runs one machine's part of the fleet benchmark. Only --host differs between the machines."""

import argparse
import json
import os
import shutil
import threading
import time
from contextlib import closing, redirect_stderr
from itertools import product
from pathlib import Path

from fleet.client_role import ClientRole
from fleet.machine import Fleet, MachineRun
from fleet.path_warm_up import warm_up_paths
from fleet.scenario import read_variants
from fleet.server_role import ServerRole
from fleet.timetable import Timetable, sleep_until
from fleet.usage import record_usage
from harness.script import log_failure

_CLEANUP_SECONDS = 4


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="TOML file, such as those in fleet/scenarios")
    parser.add_argument("--host", required=True, help="this machine; its list gives its role")
    for role in ("servers", "writers", "dispatchers"):
        parser.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--builds", nargs="+", type=Path, default=[Path("build/release")],
                        help="directories with rpstore and tcp_floor; they run alternately")
    parser.add_argument("--variants", nargs="+", metavar="NAME",
                        help="of the scenario; they run alternately, and by default all do")
    parser.add_argument("--repeats", type=int, default=1, help="runs of each build and variant")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="parent of the data directories, on a real disk")
    parser.add_argument("--output-directory", type=Path, required=True,
                        help="receives the files for report_fleet.py")
    parser.add_argument("--port", type=int, default=7400, help="first of three consecutive ports")
    security = parser.add_mutually_exclusive_group(required=True)
    security.add_argument("--tls-dir", type=Path, help="has the TLS directories node and admin")
    security.add_argument("--insecure", action="store_true", help="measure without TLS")
    options = parser.parse_args()
    if [*options.servers, *options.writers, *options.dispatchers].count(options.host) != 1:
        parser.error(f"--host {options.host} must be in exactly one list of hosts")
    for path in (build / name for build in options.builds for name in ("rpstore", "tcp_floor")):
        if not path.is_file():
            parser.error(f"--builds: {path} does not exist")
    return options


def execute_run(run: MachineRun, scenario_path: Path, variant: str) -> None:
    os.environ.pop("RPSTORE_CLUSTER_ID", None)  # Of the previous run.
    role = run.fleet.get_role(run.host)
    for directory in (run.work_directory, run.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(scenario_path, run.output_directory / "scenario.toml")
    (run.output_directory / "run.json").write_text(json.dumps(
        {"host": run.host, "role": role, "build": run.build_directory.name, "variant": variant,
         "start": run.timetable.start, "server_count": len(run.fleet.servers)}))
    sleep_until(run.timetable.start)
    hosts = [*run.fleet.servers, *run.fleet.writers, *run.fleet.dispatchers]
    threading.Thread(target=warm_up_paths, daemon=True,
                     args=(run.host, hosts, run.fleet.port, run.timetable)).start()
    with ((run.output_directory / "progress.txt").open("a") as log, redirect_stderr(log),
          closing(run), log_failure("the run")):
        if role == "server":
            ServerRole(run).run_phases()
        else:
            ClientRole(run).run_phases()
    shutil.rmtree(run.work_directory)


def main() -> None:
    options = parse_options()
    fleet = Fleet(options.servers, options.writers, options.dispatchers, options.port,
                  options.tls_dir)
    scenarios = read_variants(options.scenario, len(fleet.servers))
    variants = options.variants or list(scenarios)
    if unknown_variants := set(variants) - set(scenarios):
        raise SystemExit(f"--variants: {options.scenario} lacks {sorted(unknown_variants)}")
    os.environ["RPSTORE_SEEDS"] = fleet.seeds
    os.environ["RPSTORE_CLUSTER_FILE"] = "none"  # Each run creates a new cluster.
    if options.tls_dir:
        os.environ["RPSTORE_TLS_DIR"] = str(options.tls_dir / "admin")
    runs, end_time = [], options.start_time
    for _, variant, build in product(range(options.repeats), variants, options.builds):
        timetable = Timetable(scenarios[variant], end_time)
        runs.append((variant, build, timetable))
        end_time = timetable.end + _CLEANUP_SECONDS
    remaining_seconds = end_time - time.time()
    if remaining_seconds < 0:
        raise SystemExit(f"the runs from --start-time {options.start_time} have already ended")
    print(f"the last run ends in {remaining_seconds:.0f} s", flush=True)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    threading.Thread(target=record_usage, daemon=True,
                     args=(options.host, options.output_directory / "usage.csv")).start()
    for variant, build, timetable in runs:
        name = f"run-{timetable.start:.0f}"
        if time.time() < timetable.end:
            run = MachineRun(fleet, options.host, scenarios[variant], timetable, build.resolve(),
                             options.directory / f"rpstore-{options.host}-{name}",
                             options.output_directory / name)
            execute_run(run, options.scenario, variant)


if __name__ == "__main__":
    main()
