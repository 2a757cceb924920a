#!/usr/bin/python3
"""Times filters, projections and counts on three one-core nodes, from a client with three cores.

Requires the CMake target query_benchmark. Each cell lists the p50 in ms of every round.
"""

import argparse
import json
import random
import re
import statistics
import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from clickhouse_peer import ClickHouse
from harness import Cluster
from harness.cluster import get_binary_path
from harness.script import create_run_directory, make_parser, select_cpus

Json = dict[str, Any]
Record = tuple[str, str]

PARCEL_ROUTE = "R1"
SMALL_RANGE, LARGE_RANGE = 50_000, 1_000_000
VARIANT_RECORDS = 100_000
WORDS = 'left at the "back door", neighbour signed Zürich fragile box wet ring twice'.split()

EQUALITY: Json = {"where": ["depot=D0042"]}
ONE_PERCENT: Json = {"where": ["event=sorted,loaded", "grams>=9640"]}
PROJECTION: Json = {"members": ["event", "depot"]}


@dataclass
class Case:
    name: str
    request: Json
    sql: str = ""


def make_parcel_cases(record_count: int) -> list[Case]:
    select = "SELECT * FROM {table} WHERE {range}"
    cases = [
        Case("no filter", {}),
        Case("equality, 0.01%", EQUALITY, select + " AND depot = 'D0042'"),
        Case("list and range, 1%", ONE_PERCENT,
             select + " AND event IN ('sorted', 'loaded') AND grams >= 9640"),
        Case("equality, 12%", {"where": ["event=sorted"]}, select + " AND event = 'sorted'"),
        Case("inequality, 88%", {"where": ["event!=sorted"]}),
        Case("time, event, depot", PROJECTION,
             "SELECT time_us, id, event, depot FROM {table} WHERE {range}"),
        Case("counts by depot", {"group_by": ["depot"]},
             "SELECT depot, count() FROM {table} WHERE {range} GROUP BY depot")]
    return [Case(f"{case.name}, {record_count:,}",
                 {**case.request, "route": PARCEL_ROUTE, "records": record_count}, case.sql)
            for case in cases]


def format_object(members: Sequence[tuple[str, object]]) -> str:
    return json.dumps(dict(members), separators=(",", ":"), ensure_ascii=False)


# Each turns the members of a parcel into the value of the route with its name.
VARIANTS: dict[str, Callable[[list[tuple[str, object]]], str]] = {
    "extra-member": lambda members: format_object(
        [*members, *[("fragile", True)] * (random.random() < 0.02)]),
    "optional-members": lambda members: format_object(
        [member for member in members if random.random() < 0.8]),
    "other-orders": lambda members: format_object(
        random.sample(members, len(members)) if random.random() < 0.1 else members),
    "free-text": lambda members: format_object(
        [*members, ("note", " ".join(random.choices(WORDS, k=random.randrange(12))))]),
    "not-json": lambda members: "|".join(str(value) for _, value in members),
}


def make_variant_cases() -> list[Case]:
    return [Case(f"{route}: {name}", {**request, "route": route, "records": SMALL_RANGE})
            for route in VARIANTS
            for name, request in [("equality", EQUALITY), ("1%", ONE_PERCENT),
                                  ("projection", PROJECTION)]]


class QueryClient:
    def __init__(self, cluster: Cluster) -> None:
        program = get_binary_path().with_name("query_benchmark")
        self._process = subprocess.Popen(
            ["taskset", "--cpu-list", ",".join(map(str, select_cpus(3, 6))), str(program),
             cluster.seeds], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def close(self) -> None:
        self._process.communicate()

    def run_query(self, request: Json, sample_count: int) -> list[Json]:
        assert self._process.stdin and self._process.stdout
        print(json.dumps({**request, "samples": sample_count}), file=self._process.stdin,
              flush=True)
        return list(json.loads(self._process.stdout.readline()))


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--baseline", type=Path, help="an rpstore 0.6.0 program, for a second "
                        "cluster, whose nodes leave every query to the client")
    parser.add_argument("--clickhouse", type=Path, help="a clickhouse-server program")
    parser.add_argument("--cases", default="", help="a regular expression that selects cases")
    parser.add_argument("--rounds", type=int, default=3, help="the systems alternate in each")
    parser.add_argument("--samples", type=int, default=60,
                        help="queries over 50,000 records per round; a fifth as many large ones")
    return parser.parse_args()


def load_cluster(cluster: Cluster) -> list[Record]:
    """Returns the records of PARCEL_ROUTE."""
    with cluster.share_cpus():
        cluster.start_bench("--preload", LARGE_RANGE * 11 // 10, "--routes", 1,
                            "--route-prefix", "R", "--duration", "0s").wait_for_report()
        lines = cluster.run_command("scan", "--format", "jsonl").stdout.splitlines()
        records = [(row["key"], row["value"]) for row in map(json.loads, lines)]
        random.seed(1)
        parcels = [(key.removeprefix(PARCEL_ROUTE), list(json.loads(value).items()))
                   for key, value in records[:VARIANT_RECORDS]]
        cluster.run_command("import", "-", input_text="".join(
            json.dumps({"key": route + key, "value": format_value(members)}) + "\n"
            for route, format_value in VARIANTS.items() for key, members in parcels))
    return records


def measure_case(case: Case, clients: dict[str, QueryClient], clickhouse: ClickHouse | None,
                 options: argparse.Namespace) -> None:
    record_count = case.request["records"]
    sample_count = options.samples // (5 if record_count == LARGE_RANGE else 1)
    medians: dict[str, list[float]] = {}
    samples: dict[str, list[Json]] = {}
    for _ in range(options.rounds):
        for name, client in clients.items():
            samples[name] = client.run_query(case.request, sample_count)
            medians.setdefault(name, []).append(
                statistics.median(sample["ms"] for sample in samples[name]))
        if clickhouse and case.sql:
            medians.setdefault("ClickHouse", []).append(
                clickhouse.time_query(case.sql, record_count, sample_count))
    means = {field: statistics.mean(sample[field] for sample in samples["rpstore"])
             for field in ("wire_bytes", "matches", "requests", "hedges")}
    print(f"{case.name:34}", *(f"{name} " + " ".join(f"{median:6.2f}" for median in values) + " |"
                               for name, values in medians.items()),
          f"{means['wire_bytes'] / record_count:.2f} B/record, {means['matches']:.0f} matches, "
          f"{means['requests']:.0f} requests, {means['hedges']:.1f} hedges", flush=True)


def measure_interference(client: QueryClient, other_client: QueryClient, round_count: int) -> None:
    """Times plain scans of 5,000 records while another client repeats a heavy scan."""
    probe = {"route": PARCEL_ROUTE, "records": 5000, "pause_us": 1000}
    parcels = {"route": PARCEL_ROUTE, "records": LARGE_RANGE}
    loads: dict[str, Json] = {
        "nothing": {}, "plain scans": parcels, "filters": {**parcels, **ONE_PERCENT},
        "parsing filters": {**ONE_PERCENT, "route": "optional-members", "records": 95_000}}
    percentiles: dict[str, list[str]] = {name: [] for name in loads}
    with ThreadPoolExecutor(1) as executor:
        for name, load in list(loads.items()) * round_count:
            probing = executor.submit(client.run_query, probe, 800)
            while load and not probing.done():
                other_client.run_query({**load, "checks_answer": False}, 5)
            cuts = statistics.quantiles((sample["ms"] for sample in probing.result()), n=100)
            percentiles[name].append(f"{cuts[49]:.2f}/{cuts[98]:.2f}")
    for name, cells in percentiles.items():
        print(f"interference: p50/p99 beside {name:16}", *cells, flush=True)


def run_benchmark(options: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
    node_cpus = select_cpus(0, 3)
    binary_paths = {"rpstore": get_binary_path(), "on the client": options.baseline}
    clusters = {name: stack.enter_context(Cluster(directory / str(index), binary_path=path,
                                                  node_cpus=[[cpu] for cpu in node_cpus]))
                for index, (name, path) in enumerate(binary_paths.items()) if path}
    records = [load_cluster(cluster) for cluster in clusters.values()][0]
    clickhouse = None
    if options.clickhouse:
        clickhouse = stack.enter_context(
            closing(ClickHouse(options.clickhouse, directory / "clickhouse", node_cpus)))
        clickhouse.load_records(records)
        print("ClickHouse", clickhouse.version)
    clients = {name: stack.enter_context(closing(QueryClient(cluster)))
               for name, cluster in clusters.items()}
    for case in [*make_parcel_cases(SMALL_RANGE), *make_parcel_cases(LARGE_RANGE),
                 *make_variant_cases()]:
        if re.search(options.cases, case.name):
            measure_case(case, clients, clickhouse, options)
    if re.search(options.cases, "interference"):
        with closing(QueryClient(clusters["rpstore"])) as other_client:
            measure_interference(clients["rpstore"], other_client, options.rounds)


if __name__ == "__main__":
    parsed_options = parse_options()
    with create_run_directory(parsed_options.directory) as run_directory, ExitStack() as exits:
        run_benchmark(parsed_options, run_directory, exits)
