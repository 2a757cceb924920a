"""A process whose client threads send random requests and record them until `stop` exists."""

import argparse
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.history import Write, load_history
from audit.interfaces import CommandLineInterface, HttpInterface, Interface, PythonInterface
from audit.recording_client import RecordingClient

# A short timeout makes a client give up while its request is in flight.
_PYTHON_TIMEOUTS_SECONDS = (5, 5, 1, 0.3, 0.05)
_MEAN_THINK_SECONDS = 0.01


def _list_tail_keys(directory: Path) -> list[str]:
    """Returns the written keys that are below the range of the final scan."""
    return sorted({operation.low for path in directory.glob("*-tail*.history")
                   for operation in load_history(path) if isinstance(operation, Write)})


def _run_client(options: argparse.Namespace, interface_name: str, index: int,
                timeout_seconds: float, workload: str) -> None:
    name = f"{interface_name}-{timeout_seconds:g}s-{options.name}{index}"
    generator = random.Random(f"{options.seed} {name}")
    interface: Interface
    if interface_name == "python":
        interface = PythonInterface(options.seeds, timeout_seconds, generator)
    elif interface_name == "http":
        interface = HttpInterface(options.http.split(","), generator)
    else:
        interface = CommandLineInterface(options.binary, options.seeds)
    with (options.directory / f"{name}.history").open("w") as output:
        client = RecordingClient(name, interface, generator, output)
        if options.read_back:
            if interface_name == "python":
                client.get_keys(_list_tail_keys(options.directory))
            return client.scan_all_keys()
        if workload == "bursts":
            client.load_wide_records()
        if workload == "bulk":
            client.load_bulk_records(options.bulk_records)
        requests: dict[str, Callable[[], None]] = {
            "mixed": client.send_random_request, "reads": client.read_contended_keys,
            "writes": client.write_contended_key, "tail": client.send_tail_request,
            "bursts": client.send_burst_request, "wide": client.scan_wide_keys,
            "bulk": lambda: client.send_bulk_request(options.bulk_records)}
        while not (options.directory / "stop").exists():
            time.sleep(generator.expovariate(1 / _MEAN_THINK_SECONDS))
            requests[workload]()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("--name", "--seed", "--seeds", "--http", "--binary"):
        parser.add_argument(option, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--bulk-records", type=int, default=0,
                        help="run only one client, which loads, changes and scans this many keys")
    parser.add_argument("--hot-tail", action="store_true",
                        help="run only clients of keys in the background load's tail")
    parser.add_argument("--wide-records", action="store_true",
                        help="run only clients that overwrite and scan records with large values")
    parser.add_argument("--without-python", action="store_true",
                        help="run only clients that work with the version of --binary")
    parser.add_argument("--read-back", action="store_true",
                        help="scan all keys once through each interface, and exit")
    options = parser.parse_args()
    clients = [(name, 5.0, "mixed") for name in ("cli", "http", "python")]
    if options.bulk_records:
        clients = [("python", 5, "bulk")]
    elif options.wide_records:
        clients = [(name, 5, "wide") for name in ("cli", "http", "http", "python")]
        clients += [("python", 0.3, "wide"), ("python", 5, "bursts"), ("python", 0.3, "bursts")]
    elif options.without_python:
        clients = [(name, 5, "mixed") for name in ("cli", "http") * 4]
    elif options.hot_tail:
        clients = [("http", 5, "tail")] * 2
        clients += [("python", timeout, "tail") for timeout in _PYTHON_TIMEOUTS_SECONDS]
    elif not options.read_back:
        clients += [("python", timeout, "mixed") for timeout in _PYTHON_TIMEOUTS_SECONDS]
        clients += [("python", 5, "reads"), ("http", 5, "reads"), ("python", 0.05, "writes")]
    with ThreadPoolExecutor(len(clients)) as pool:
        for future in [pool.submit(_run_client, options, name, index, timeout, workload)
                       for index, (name, timeout, workload) in enumerate(clients)]:
            future.result()


if __name__ == "__main__":
    main()
