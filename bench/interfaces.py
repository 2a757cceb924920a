#!/usr/bin/python3
"""Times a scan of 50,000 records through Python and HTTP. Requires the installed wheel."""

import json
import statistics
import time
from http.client import HTTPConnection
from urllib.parse import urlencode

import rpstore

from harness import Cluster
from harness.script import create_run_directory, make_parser

NODE_COUNT = 3
RECORD_COUNT = 1_000_000
SCAN_SIZE = 50_000


def measure_python_scan(client: rpstore.Client, expected: list[rpstore.Record]) -> float:
    """Returns the seconds until the range of `expected` is a list of tuples."""
    start_time = time.perf_counter()
    records = client.scan(expected[0][0], expected[-1][0] + b"\0")
    elapsed = time.perf_counter() - start_time
    assert records == expected
    return elapsed


def measure_http_scan(connection: HTTPConnection, expected: list[rpstore.Record]) -> float:
    """Returns the seconds until the last byte of the response for the range of `expected`."""
    query = urlencode({"from": expected[0][0], "to": expected[-1][0] + b"\0"})
    start_time = time.perf_counter()
    connection.request("GET", f"/v1/records?{query}")
    body = connection.getresponse().read()
    elapsed = time.perf_counter() - start_time
    assert [(record["key"].encode(), record["value"].encode())
            for record in json.loads(body)["records"]] == expected
    return elapsed


def print_latencies(interface: str, seconds: list[float]) -> None:
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    print(f"{interface}: p50 {1e3 * percentiles[49]:.0f} ms, p99 {1e3 * percentiles[98]:.0f} ms")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--scans", type=int, default=100, help="scans through each interface")
    options = parser.parse_args()
    with create_run_directory(options.directory) as directory, \
            Cluster(directory, NODE_COUNT, http=True) as cluster, \
            rpstore.Client(cluster.seeds) as client:
        cluster.start_bench(
            "--preload", RECORD_COUNT, "--routes", 1, "--duration", "0s").wait_for_report()
        records = list(client.scan_stream())
        offsets = [index * (len(records) - SCAN_SIZE) // options.scans
                   for index in range(options.scans)]
        ranges = [records[offset:offset + SCAN_SIZE] for offset in offsets]
        print_latencies("Python", [measure_python_scan(client, expected) for expected in ranges])
        connection = HTTPConnection(str(cluster.nodes[0].http_address))
        print_latencies("HTTP", [measure_http_scan(connection, expected) for expected in ranges])


if __name__ == "__main__":
    main()
