#!/usr/bin/python3
"""Measures rpstore, PostgreSQL, MongoDB and etcd with one workload. Run it by peers/run.sh."""

import argparse
import json
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness.script import create_run_directory, make_parser
from peers.etcd import Etcd
from peers.measurement import HALF_LOAD_SCAN_RATES, Measurement
from peers.mongodb import Mongodb
from peers.postgresql import CoveringPostgresql, Postgresql
from peers.system import (CPUS_PER_REPLICA, REPLICA_COUNT, PreviousRpstore, Resources, Rpstore,
                          System)

SYSTEM_CLASSES: list[type[System]] = [Rpstore, CoveringPostgresql, Postgresql, Mongodb, Etcd]
if "RPSTORE_PREVIOUS_BINARY" in os.environ:
    SYSTEM_CLASSES.insert(1, PreviousRpstore)
SYSTEMS = {system.name: system for system in SYSTEM_CLASSES}
SERVER_CPU_COUNT = REPLICA_COUNT * CPUS_PER_REPLICA
CPUS_PER_SYSTEM = SERVER_CPU_COUNT + 4

# Figure, label, and the ratio over the best peer that rpstore aims for.
ROWS = [
    ("scan_50000_p99_ms", "50,000-record scan, p99 under inserts, ms", "6x"),
    ("scan_5000_p99_ms", "5,000-record scan, p99 under inserts, ms", "4x"),
    ("scan_100_p99_ms", "100-record scan, p99 under inserts, ms", "2x"),
    ("scan_cpu_ns", "Server CPU per scanned record, ns", "10x"),
    ("batch_1_rate", "Unbatched inserts/s", "8x"),
    ("batch_1_cpu_us", "Server CPU per unbatched insert, µs", "5x"),
    ("batch_100_rate", "Inserts/s in batches of 100", "5x"),
    ("batch_100_cpu_us", "Server CPU per batched record, µs", "2.5x"),
    ("table_bytes", "Disk per record per replica, without logs, B", "2x"),
    ("directory_bytes", "Disk per record per replica, with logs, B", ""),
    ("scan_50000_p50_ms", "50,000-record scan, p50, ms", ""),
    ("scan_5000_p50_ms", "5,000-record scan, p50, ms", ""),
    ("scan_100_p50_ms", "100-record scan, p50, ms", ""),
    ("batch_1_writers", "Unbatched writers at the best rate", ""),
    ("batch_100_writers", "Batched writers at the best rate", ""),
]

FiguresBySystem = dict[str, dict[str, float]]


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--programs", type=Path, required=True,
                        help="directory with the conda environments")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--records", type=int, default=3_000_000, help="records to preload")
    parser.add_argument("--samples", type=int, default=1000, help="scans of each size")
    parser.add_argument("--seconds", type=int, default=8, help="least duration of each phase")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="dataset seed")
    parser.add_argument("--incompressible", action="store_true", help="use random values")
    parser.add_argument("--json", type=Path, help="file to write the figures to")
    options = parser.parse_args()
    if len(os.sched_getaffinity(0)) < CPUS_PER_SYSTEM:
        parser.error(f"the comparison requires {CPUS_PER_SYSTEM} CPUs")
    if options.records < 500_000:
        parser.error("--records must be at least 500000, for a route with 50,000 records")
    return options


def measure_systems(names: list[str], cpus: list[int], directory: Path,
                    options: argparse.Namespace) -> FiguresBySystem:
    """Loads and scans the systems side by side, on disjoint CPUs.

    The insert phases can saturate the shared disk, so they run one system at a time.
    """
    with ExitStack() as systems:
        measurements = []
        for index, name in enumerate(names):
            own_cpus = cpus[index * CPUS_PER_SYSTEM:][:CPUS_PER_SYSTEM]
            replica_cpus = [own_cpus[first:first + CPUS_PER_REPLICA]
                            for first in range(0, SERVER_CPU_COUNT, CPUS_PER_REPLICA)]
            system = SYSTEMS[name](Resources(directory / name, options.programs.resolve(),
                                             replica_cpus, own_cpus[SERVER_CPU_COUNT:]))
            measurements.append(Measurement(systems.enter_context(system), options))
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(Measurement.load_records, measurements))
            os.sync()
            list(pool.map(Measurement.measure_scans, measurements))
        client_cpus = [cpu for each in measurements for cpu in each.system.resources.client_cpus]
        client_cpus += cpus[len(names) * CPUS_PER_SYSTEM:]
        for measurement in measurements:
            # Right after the insert phases, many records would be only in memory and in the log.
            measurement.measure_disk()
            measurement.measure_inserts(client_cpus)
            if isinstance(measurement.system, Rpstore):
                measurement.measure_scans_at_half_load(client_cpus)
            measurement.system.close()
            shutil.rmtree(measurement.system.resources.directory)
    return {measurement.system.name: measurement.figures for measurement in measurements}


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_ratio(figures: FiguresBySystem, key: str) -> str:
    peer_values = [values[key] for name, values in figures.items()
                   if not issubclass(SYSTEMS[name], Rpstore)]
    if Rpstore.name not in figures or not peer_values or key.endswith("_writers"):
        return ""
    value = figures[Rpstore.name][key]
    ratio = value / max(peer_values) if key.endswith("_rate") else min(peer_values) / value
    return f"{ratio:.2f}x"


def format_table(figures: FiguresBySystem) -> str:
    header = ["Measure", *figures, "Advantage over the best peer", "Target"]
    rows = [header, ["---"] * len(header)]
    for key, label, target in ROWS:
        rows.append([label, *(format_number(values[key]) for values in figures.values()),
                     format_ratio(figures, key), target])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def format_half_load(values: dict[str, float]) -> str:
    latencies = [f"{size:,} records {format_number(values[f'half_load_{size}_p99_ms'])} "
                 f"({format_number(values[f'half_load_{size}_p50_ms'])})"
                 for size in sorted(HALF_LOAD_SCAN_RATES)]
    return (f"rpstore under {values['half_load_rate']:,} inserts/s, p99 (p50) in ms: "
            f"{', '.join(latencies)}")


def main() -> None:
    options = parse_options()
    cpus = sorted(os.sched_getaffinity(0))
    parallel_count = len(cpus) // CPUS_PER_SYSTEM
    figures: FiguresBySystem = {}
    with create_run_directory(options.directory) as directory:
        for first in range(0, len(options.systems), parallel_count):
            names = options.systems[first:first + parallel_count]
            figures |= measure_systems(names, cpus, directory, options)
            if options.json:
                options.json.write_text(json.dumps(figures, indent=2))
    print(format_table(figures))
    if Rpstore.name in figures:
        print(f"\n{format_half_load(figures[Rpstore.name])}")


if __name__ == "__main__":
    main()
