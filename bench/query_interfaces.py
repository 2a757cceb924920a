#!/usr/bin/python3
"""Times each form of a query through HTTP, the command line and Python, on three one-core nodes.

Requires the installed wheel and six CPUs. It checks the number of rows of every answer.
"""

import argparse
import json
import os
import random
import re
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlencode

import rpstore

from harness import Cluster
from harness.script import create_run_directory, make_parser, select_cpus

NODE_COUNT = 3
WARMUP_ROUNDS = 3
THREE_COLUMNS = "time,event,depot"
# Takes the first key and the first key after the range. Returns a function that counts the rows.
Request = Callable[[str, str], Callable[[], int]]


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--records", type=int, default=1_100_000, help="records to load")
    parser.add_argument("--size", type=int, default=50_000, help="records of each query")
    parser.add_argument("--samples", type=int, default=100, help="calls of each form")
    parser.add_argument("--forms", default="", help="regular expression for the forms to time")
    parser.add_argument("--irregular", action="store_true",
                        help="give the values optional members, other orders and free text")
    return parser.parse_args()


def make_irregular(value: bytes) -> str:
    members = [member for member in json.loads(value).items() if random.random() < 0.8]
    if random.random() < 0.3:
        words = ["left", "at", "the", "door,", '"fragile"', "Tromsø", "gate", "12;"]
        members.append(("note", " ".join(random.choices(words, k=random.randrange(1, 9)))))
    if random.random() < 0.1:
        random.shuffle(members)
    return json.dumps(dict(members), ensure_ascii=False, separators=(",", ":"))


def load_records(cluster: Cluster, client: rpstore.Client,
                 options: argparse.Namespace) -> list[str]:
    """Returns the keys."""
    cluster.start_bench("--preload", options.records, "--routes", 1,
                        "--duration", "0s").wait_for_report()
    records = list(client.scan_stream())
    if options.irregular:
        cluster.run_command("erase-range", "--from", "!", "--to", "~")
        cluster.run_command("import", "-", input_text="".join(
            json.dumps({"key": key.decode(), "value": make_irregular(value)}) + "\n"
            for key, value in records))
    return [key.decode() for key, _ in records]


def count_text_rows(text: bytes, parameters: dict[str, str]) -> int:
    """Counts the records that the rows or groups of a CSV, JSON Lines or table output stand for."""
    lines = text.splitlines()[parameters["format"] != "jsonl":]
    if "group_by" in parameters:
        return sum(int(line.rpartition(b",")[2]) for line in lines)
    return len(lines)


def make_http_request(connection: HTTPConnection, parameters: dict[str, str]) -> Request:
    def send_request(start: str, end: str) -> Callable[[], int]:
        query = urlencode({"from": start, "to": end, **parameters})
        connection.request("GET", f"/v1/records?{query}")
        body = connection.getresponse().read()
        if parameters["format"] == "csv":
            return lambda: count_text_rows(body, parameters)
        return lambda: int(body.rpartition(b'"count":')[2].rstrip(b"}\n"))

    return send_request


def make_command_request(cluster: Cluster, parameters: dict[str, str]) -> Request:
    options = [f"--{name.replace('_', '-')}={value}" for name, value in parameters.items()]

    def run_command(start: str, end: str) -> Callable[[], int]:
        command = cluster.make_client_command(["scan", "--from", start, "--to", end, *options])
        with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as process:
            assert process.stdout
            descriptor = process.stdout.fileno()
            size = 0
            while count := os.readv(descriptor, [memoryview(output)[size:]]):
                size += count
        assert process.returncode == 0
        return lambda: count_text_rows(bytes(output[:size]), parameters)

    output = bytearray(64 << 20)  # Reused, so that this process's page faults are not timed.
    return run_command


def make_python_request(client: rpstore.Client, **arguments: Any) -> Request:
    def run_query(start: str, end: str) -> Callable[[], int]:
        table = client.query(start=start, end=end, **arguments)
        return lambda: sum(table.to_pydict()["count"]) if "group_by" in arguments else len(table)

    return run_query


def list_forms(cluster: Cluster, client: rpstore.Client) -> Iterator[tuple[str, Request]]:
    connection = HTTPConnection(str(cluster.nodes[0].http_address))
    selections: list[dict[str, str]] = [
        {}, {"columns": "all"}, {"columns": THREE_COLUMNS}, {"group_by": "depot"}]
    for selection in selections:
        label = " ".join(f"{name}={value}" for name, value in selection.items())
        for output_format in ["csv"] if "group_by" in selection else ["json", "csv"]:
            yield (f"HTTP {output_format} {label}",
                   make_http_request(connection, {"format": output_format, **selection}))
        for output_format in ["csv"] if "group_by" in selection else ["table", "jsonl", "csv"]:
            yield (f"CLI {output_format} {label}",
                   make_command_request(cluster, {"format": output_format, **selection}))
    yield "Python columns=all", make_python_request(client)
    yield (f"Python columns={THREE_COLUMNS}",
           make_python_request(client, columns=THREE_COLUMNS.split(",")))
    yield "Python group_by=depot", make_python_request(client, group_by="depot")
    yield "Python group_by=event", make_python_request(client, group_by="event")


def time_request(request: Request, keys: list[str], size: int) -> float:
    offset = random.randrange(len(keys) - size)
    start_time = time.perf_counter()
    count_rows = request(keys[offset], keys[offset + size])
    elapsed_seconds = time.perf_counter() - start_time
    assert count_rows() == size
    return elapsed_seconds


def main() -> None:
    options = parse_options()
    node_cpus = [[cpu] for cpu in select_cpus(0, NODE_COUNT)]
    client_cpus = select_cpus(NODE_COUNT, 2 * NODE_COUNT)
    with create_run_directory(options.directory) as directory, \
            Cluster(directory, NODE_COUNT, http=True, node_cpus=node_cpus) as cluster:
        os.sched_setaffinity(0, client_cpus)
        with rpstore.Client(cluster.seeds) as client:
            keys = load_records(cluster, client, options)
            forms = {name: request for name, request in list_forms(cluster, client)
                     if re.search(options.forms, name)}
            # The forms take turns, so that compaction and other programs slow all of them alike.
            rounds = [[time_request(request, keys, options.size) for request in forms.values()]
                      for _ in range(WARMUP_ROUNDS + options.samples)]
    for name, seconds in zip(forms, zip(*rounds[WARMUP_ROUNDS:])):
        percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
        print(f"{name:40} p50 {1e3 * percentiles[49]:6.1f} ms, p99 {1e3 * percentiles[98]:6.1f} ms")


if __name__ == "__main__":
    main()
