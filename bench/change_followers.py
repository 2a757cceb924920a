#!/usr/bin/python3
"""Measures the time from an insert's acknowledgment to its line from `rpstore changes --follow`.

Each follower is a process with its own route and cursor file. The inserts go through HTTP, to
random routes and with key times up to a day old. Fails if a follower misses a record.
"""

import argparse
import json
import multiprocessing
import os
import random
import selectors
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPConnection

from harness import Cluster
from harness.script import create_run_directory, make_parser, select_cpus

WRITER_COUNT = 16
DRAIN_SECONDS = 3


def parse_options() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=3, help="one-core nodes")
    parser.add_argument("--client-cpus", type=int, default=8, help="CPUs for all clients")
    parser.add_argument("--followers", type=int, default=500)
    parser.add_argument("--rate", type=float, default=500, help="followed inserts per second")
    parser.add_argument("--background-rate", type=float, default=10_000,
                        help="inserts per second on other routes")
    parser.add_argument("--seconds", type=float, default=20)
    return parser.parse_args()


def insert_records(address: str, options: argparse.Namespace) -> dict[str, float]:
    """Returns the time of each key's acknowledgment."""
    connection = HTTPConnection(address)
    acknowledgment_times = {}
    send_time = time.monotonic()
    end_time = send_time + options.seconds
    while (send_time := send_time + random.expovariate(options.rate / WRITER_COUNT)) < end_time:
        time.sleep(max(0, send_time - time.monotonic()))
        key_time = time.strftime("%FT%T", time.gmtime(time.time() - random.uniform(0, 86_400)))
        key = f"F{random.randrange(options.followers)}/{key_time}.000000Z/{random.getrandbits(64)}"
        connection.request("POST", f"/v1/record?key={key}", "x" * 100)
        with connection.getresponse() as response:
            body = response.read()
        if response.status != 200:
            raise RuntimeError(f"the insert of {key} failed: {body!r}")
        acknowledgment_times[key] = time.monotonic()
    return acknowledgment_times


def run_writers(addresses: list[str], options: argparse.Namespace) -> dict[str, float]:
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        results = pool.map(lambda index: insert_records(addresses[index % len(addresses)], options),
                           range(WRITER_COUNT))
    return {key: moment for result in results for key, moment in result.items()}


def read_lines(selector: selectors.BaseSelector, seconds: float) -> list[tuple[str, float]]:
    """Returns the key and the arrival time of each line that the followers print meanwhile."""
    arrivals = []
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        for entry, _ in selector.select(0.1):
            if not (data := os.read(entry.fd, 1 << 16)):
                raise RuntimeError("a follower has exited")
            *lines, entry.data[:] = (entry.data + data).split(b"\n")
            arrivals += [(json.loads(line)["key"], time.monotonic()) for line in lines]
    return arrivals


def start_followers(cluster: Cluster, count: int, stack: ExitStack) -> selectors.BaseSelector:
    selector = selectors.DefaultSelector()
    for index in range(count):
        follower = stack.enter_context(subprocess.Popen(
            cluster.make_client_command(["changes", "--route", f"F{index}", "--follow",
                                         "--cursor-file", cluster.directory / f"{index}.cursor"]),
            stdout=subprocess.PIPE))
        stack.callback(follower.kill)
        assert follower.stdout is not None
        selector.register(follower.stdout, selectors.EVENT_READ, bytearray())
    return selector


def main() -> None:
    options = parse_options()
    cpus = select_cpus(0, options.nodes + options.client_cpus)
    os.sched_setaffinity(0, cpus[options.nodes:])
    with create_run_directory(options.directory) as directory, ExitStack() as stack:
        writer_pool = stack.enter_context(multiprocessing.Pool(1))
        cluster = stack.enter_context(Cluster(directory, options.nodes, http=True,
                                              node_cpus=[[cpu] for cpu in cpus[:options.nodes]]))
        selector = start_followers(cluster, options.followers, stack)
        if options.background_rate > 0:
            cluster.start_bench("--preload", 0, "--scan-rate", 0, "--duration", "24h",
                                "--insert-rate", options.background_rate)
        read_lines(selector, 5)
        start_time, start_cpu_seconds = time.monotonic(), cluster.measure_cpu_seconds()
        writing = writer_pool.apply_async(
            run_writers, ([node.http_address for node in cluster.nodes], options))
        arrivals = []
        while not writing.ready():
            arrivals += read_lines(selector, 0.1)
        seconds = time.monotonic() - start_time
        cpu_seconds = cluster.measure_cpu_seconds() - start_cpu_seconds
        arrivals += read_lines(selector, DRAIN_SECONDS)
        acknowledgment_times = writing.get()

    first_arrivals = dict(reversed(arrivals))
    if missed := acknowledgment_times.keys() - first_arrivals.keys():
        raise RuntimeError(f"the followers missed {len(missed)} records, such as {min(missed)}")
    delays_ms = [1000 * (first_arrivals[key] - moment)
                 for key, moment in acknowledgment_times.items()]
    percentiles = statistics.quantiles(delays_ms, n=100)
    print(f"{len(delays_ms)} records in {seconds:.1f} s, {len(arrivals) - len(delays_ms)} "
          f"repeated; p50 {percentiles[49]:.0f} ms, p99 {percentiles[98]:.0f} ms, "
          f"max {max(delays_ms):.0f} ms; the nodes used {cpu_seconds / seconds:.2f} cores")


if __name__ == "__main__":
    main()
