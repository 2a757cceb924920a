"""A process whose client threads send random requests and record them until SIGTERM.

To audit an empty cluster on other machines, put the Python package and `tests` in PYTHONPATH.
Inject faults while the first recorder runs, and start the second once the cluster is healthy:

    options="--seed 1 --seeds $SEEDS --http $HTTP_ADDRESSES --binary rpstore --directory $RECORDS"
    timeout --foreground 600 python3 -m audit.recorder $options --name load
    python3 -m audit.recorder $options --name final --clients read-back
    python3 -m audit.record_check $RECORDS
"""

import argparse
import json
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from threading import Event

import rpstore

from audit.deadlines import detect_stalls
from audit.history import FIRST_KEY, SPREAD_ROUTES, ClientName, Write
from audit.interfaces import (
    BlockingAsyncClient, CommandLineInterface, HttpInterface, Interface, PythonInterface,
)
from audit.record_check import load_operations
from audit.route_client import RouteClient

_MEAN_THINK_SECONDS = 0.01
_HOT_BATCH_SIZE = 100
_PYTHON_CLIENT_CLASSES = {"python": rpstore.Client, "asyncio": BlockingAsyncClient}


def _list_clients(workload: str, *python_timeouts_seconds: float,
                  others: tuple[str, ...] = ()) -> list[tuple[str, float, str]]:
    return [*((name, 5, workload) for name in others),
            *(("python", timeout, workload) for timeout in python_timeouts_seconds)]


# A short timeout makes a client give up while its request is in flight.
_CLIENT_SETS = {
    "mixed": [*_list_clients("mixed", 5, 5, 5, 1, 0.3, 0.05, others=("cli", "http")),
              *_list_clients("reads", 5, others=("http",)), *_list_clients("writes", 0.05),
              ("asyncio", 5, "mixed"), ("asyncio", 0.3, "mixed")],
    "followers": [*_list_clients("follower", 5, 0.3), ("asyncio", 5, "follower")],
    "without-python": _list_clients("mixed", others=("cli", "http") * 4),
    "without-http": _list_clients("mixed", 5, 5, others=("cli",) * 3),
    "bulk": _list_clients("bulk", 5),
    "wide": [*_list_clients("wide", 5, 0.3, others=("cli", "http", "http")),
             *_list_clients("bursts", 5, 0.3), ("asyncio", 5, "wide")],
    "tail": _list_clients("tail", 5, 5, 1, 0.3, 0.05, others=("http", "http")),
    "spread": _list_clients("spread", 5, 5, 0.3, 0.05, others=("cli", "http")),
    "hot": _list_clients("hot", *[5] * 10),
    "aged": _list_clients("aged", 5, 5, 0.05, others=("cli", "http")),
    "loaders": _list_clients("loader", *[0.1, 0.3, 1, 2] * 8),
    "read-back": _list_clients("read-back", 5, others=("cli", "http")),
}


def _list_tail_keys(directory: Path) -> list[str]:
    """Returns the written keys that are below the range of the final scan."""
    return sorted({operation.low for operation in load_operations(directory, "tail*")
                   if isinstance(operation, Write)})


def _run_client(options: argparse.Namespace, name: ClientName, workload: str,
                stop_event: Event) -> None:
    generator = random.Random(f"{options.seed} {name}")
    interface: Interface
    if client_class := _PYTHON_CLIENT_CLASSES.get(name.interface):
        interface = PythonInterface(options.seeds, name.timeout_seconds, generator, client_class)
    elif name.interface == "http":
        interface = HttpInterface(options.http.split(","), generator)
    else:
        interface = CommandLineInterface(options.binary, options.seeds)
    with (options.directory / f"{name}.history").open("x") as output:
        client = RouteClient(str(name), interface, generator, output)
        if workload == "read-back":
            if name.interface == "python":
                client.get_keys(_list_tail_keys(options.directory))
            if name.interface == "http":  # Each goes to a random node, and every node must answer.
                client.get_keys([FIRST_KEY] * 100)
            return client.read_back()
        if workload == "bursts":
            client.load_wide_records()
        if workload == "bulk":
            client.load_bulk_records(options.bulk_records)
        requests: dict[str, Callable[[], None]] = {
            "mixed": client.send_random_request, "reads": client.read_contended_keys,
            "writes": client.write_contended_key, "tail": client.send_tail_request,
            "bursts": client.send_burst_request, "wide": client.scan_wide_keys,
            "bulk": lambda: client.send_bulk_request(options.bulk_records),
            "spread": client.send_spread_request, "aged": client.send_aged_request,
            "hot": lambda: client.append_to_route(options.hot_route, _HOT_BATCH_SIZE),
            "loader": client.send_loader_batch, "follower": client.follow_shared_keys}
        while not stop_event.is_set():
            time.sleep(generator.expovariate(1 / _MEAN_THINK_SECONDS))
            requests[workload]()


def _record_stalls(path: Path, stop_event: Event) -> None:
    with path.open("x") as output:
        for stall in detect_stalls(stop_event):
            print(json.dumps(stall), file=output)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--name", required=True, help="unique in --directory, without a hyphen")
    for option in ("--seed", "--seeds", "--http", "--binary"):
        parser.add_argument(option, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--clients", choices=_CLIENT_SETS, default="mixed",
                        help="read-back scans all keys once through each interface, and exits")
    parser.add_argument("--bulk-records", type=int, default=60_000, help="for --clients bulk")
    parser.add_argument("--hot-route", default=SPREAD_ROUTES[0], help="for --clients hot")
    options = parser.parse_args()
    stop_event, clients_ended_event = Event(), Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    clients = _CLIENT_SETS[options.clients]
    with ThreadPoolExecutor(len(clients) + 1) as pool:
        monitor = pool.submit(_record_stalls, options.directory / f"{options.name}.stalls",
                              clients_ended_event)
        futures = [pool.submit(_run_client, options,
                               ClientName(interface, timeout, options.name, index), workload,
                               stop_event)
                   for index, (interface, timeout, workload) in enumerate(clients)]
        while wait(futures, timeout=0.1).not_done:
            pass  # A signal that another thread received is handled only when this one wakes up.
        clients_ended_event.set()
        for future in [*futures, monitor]:
            future.result()


if __name__ == "__main__":
    main()
