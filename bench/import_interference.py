#!/usr/bin/python3
"""Measures dispatchers' scan latency on three one-core nodes, alone and beside an import."""

import argparse
import time
from pathlib import Path

from harness import BenchRun, Cluster
from harness.script import create_run_directory, make_parser, select_cpus

NODE_COUNT = 3
ROUTE_COUNT = 1000


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--records", type=int, default=2_000_000, help="records of each import")
    parser.add_argument("--order", choices=["time", "key"], default="time",
                        help="of the rows; in key order, an erasure precedes each further import")
    parser.add_argument("--scan-rate", type=int, default=200, help="scans per second")
    parser.add_argument("--seconds", type=int, default=15, help="measured time of each phase")
    return parser.parse_args()


def write_input(path: Path, record_count: int, route_count: int) -> None:
    with path.open("w") as file:
        file.write("route,time,id,value\n")
        for index in range(record_count):
            file.write(f"import{index % route_count},{1_800_000_000 + index // route_count},"
                       f"P{index},parcel {index * 7919 % 10**9} scanned at depot {index % 97}\n")


def print_latencies(phase: str, run: BenchRun) -> None:
    latencies = run.wait_for_report()["measurements"]["latencies"]
    print(phase, "scan p99 in ms:", *(f"{name}={latency['p99_ms'] or float('inf'):.1f}"
                                      for name, latency in latencies.items()
                                      if name.removeprefix("scan_").isdigit()), flush=True)


def measure_interference(options: argparse.Namespace, directory: Path) -> None:
    input_path = directory / "records.csv"
    is_sorted = options.order == "key"
    write_input(input_path, options.records, 1 if is_sorted else ROUTE_COUNT)
    with Cluster(directory, node_cpus=[[cpu] for cpu in select_cpus(0, NODE_COUNT)],
                 client_cpus=select_cpus(NODE_COUNT, NODE_COUNT + 5)) as cluster:
        scan_options = ["--insert-rate", 500, "--scan-rate", options.scan_rate,
                        "--duration", f"{options.seconds}s"]
        run = cluster.start_bench(*scan_options, "--routes", 10)
        print_latencies("alone:", run)
        run = cluster.start_bench(*scan_options, "--resume", run.report_path, "--warmup", "1s")
        start_time, import_count = time.monotonic(), 0
        while run.process.is_running():
            if is_sorted:
                cluster.run_command("erase-range", "--prefix", "import0/", "--yes")
            cluster.start_command("import", input_path, "--route-column", "route", "--time-column",
                                  "time", "--id-column", "id", "--time-format", "unix",
                                  *["--overwrite"] * (import_count > 0)).wait_for_success()
            import_count += 1
        rate = import_count * options.records / (time.monotonic() - start_time)
        print_latencies(f"beside {rate:.0f} imported records/s:", run)


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory:
        measure_interference(parsed_options, run_directory)
