"""A cluster of local server processes, and the client commands that run against it."""

import itertools
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.network import CLIENTS, LoopbackNetwork, Network
from harness.node import Node
from harness.process import CommandError, Process, wait_until

Json = dict[str, Any]

_SEED_COUNT = 5
_GROUPS_PER_NODE = 2


def get_binary_path() -> Path:
    default_path = Path(__file__).resolve().parents[2] / "build/release/rpstore"
    return Path(os.environ.get("RPSTORE_BINARY", default_path)).resolve()


@dataclass
class BenchRun:
    process: Process
    report_path: Path  # The argument of a later run's --resume.

    def wait_for_report(self) -> Json:
        """Raises CommandError if the run failed or found a violation."""
        self.process.wait_for_success()
        return dict(json.loads(self.report_path.read_text()))


class Cluster:
    """As a context manager, starts and initializes the cluster, and kills its processes at exit.

    Node `i` is pinned to `node_cpus[i % len(node_cpus)]`, and background clients to `client_cpus`.
    With a `zone_count`, it is in zone `i % zone_count`.
    The cluster closes `network`. Data and logs stay in `directory`.
    """

    def __init__(self, directory: Path, node_count: int = 3, *,
                 init_options: Sequence[object] = (), server_options: Sequence[object] = (),
                 client_options: Sequence[object] = (), node_cpus: Sequence[Sequence[int]] = ((),),
                 client_cpus: Sequence[int] = (), http: bool = False, initialize: bool = True,
                 network: Network | None = None, binary_path: Path | None = None,
                 server_wrapper: Sequence[str] = (), zone_count: int = 0) -> None:
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.binary_path = binary_path or get_binary_path()
        self.nodes: list[Node] = []
        self._network = network or LoopbackNetwork()
        self._init_options = init_options if initialize else None
        plain_options = () if "--tls-dir" in server_options else self._network.server_options
        self._server_options = [*plain_options, *server_options]
        self._server_wrapper = server_wrapper
        self._client_options = client_options
        self._node_cpus = node_cpus
        self._client_cpus = client_cpus
        self._http = http
        self._zone_count = zone_count
        self._clients: list[Process] = []
        self._file_numbers = itertools.count()
        self._runtime_directory = Path(tempfile.mkdtemp(prefix="rpstore-", dir="/dev/shm"))
        self._addresses = [self._network.allocate_address(index) for index in range(node_count)]
        self.seeds = ",".join(self._addresses[:_SEED_COUNT])

    def __enter__(self) -> "Cluster":
        try:
            while len(self.nodes) < len(self._addresses):
                self.add_node()
            if self._init_options is not None:
                self.run_command("init", *self._init_options)
                self.wait_until_healthy()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            self.check_nodes()
        finally:
            self.close()

    def close(self) -> None:
        processes = [*self._clients, *(node.process for node in self.nodes if node.process)]
        for process in processes:  # All at once, or hundreds of survivors would fail over.
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.kill()
        self._network.close()
        shutil.rmtree(self._runtime_directory)

    def add_node(self, *server_options: object) -> Node:
        index = len(self.nodes)
        if index == len(self._addresses):
            self._addresses.append(self._network.allocate_address(index))
        if self._zone_count:
            server_options = ("--zone", f"zone{index % self._zone_count}", *server_options)
        node = Node(
            index=index,
            address=self._addresses[index],
            http_address=self._network.allocate_address(index) if self._http else None,
            data_directory=self.directory / f"node{index}",
            runtime_directory=self._runtime_directory / f"node{index}",
            log_path=self.directory / f"node{index}.log",
            command=[self.binary_path, "server", "--join", self.seeds, *self._server_options,
                     *server_options],
            cpus=self._node_cpus[index % len(self._node_cpus)],
            wrapper=[*self._network.get_wrapper(index), *self._server_wrapper])
        self.nodes.append(node)
        node.start()
        return node

    @contextmanager
    def share_cpus(self) -> Iterator[None]:
        """Unpins the nodes, and the clients that start, during the block."""
        all_cpus = sorted(os.sched_getaffinity(0))
        client_cpus, self._client_cpus = self._client_cpus, ()
        for node in self.get_started_nodes():
            node.get_process().set_cpus(all_cpus)
        yield
        self._client_cpus = client_cpus
        for node in self.get_started_nodes():
            node.get_process().set_cpus(node.cpus or all_cpus)

    def get_started_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.process]

    def check_nodes(self) -> None:
        """Raises an error if a node has exited without being stopped."""
        for node in self.get_started_nodes():
            node.get_process()

    def run_command(self, *arguments: object, check: bool = True, input_text: str = "",
                    timeout_seconds: float = 600) -> subprocess.CompletedProcess[str]:
        """Runs a client command of `rpstore`. With `check`, a failure raises CommandError."""
        command = [*self._network.get_wrapper(CLIENTS), *self.make_client_command(arguments)]
        result = subprocess.run(command, input=input_text, capture_output=True, encoding="utf-8",
                                errors="surrogateescape", timeout=timeout_seconds, check=False)
        if check and result.returncode != 0:
            raise CommandError(command, result.returncode, result.stdout + result.stderr)
        return result

    def start_command(self, *arguments: object) -> Process:
        """Starts a client command of `rpstore` in the background."""
        log_path = self.directory / f"{arguments[0]}{next(self._file_numbers)}.log"
        process = Process(self.make_client_command(arguments), log_path, self._client_cpus,
                          self._network.get_wrapper(CLIENTS))
        self._clients.append(process)
        return process

    def start_bench(self, *options: object) -> BenchRun:
        report_path = self.directory / f"report{next(self._file_numbers)}.json"
        return BenchRun(self.start_command("bench", *options, "--json", report_path), report_path)

    def start_read_back(self, run: BenchRun) -> BenchRun:
        """Checks every record of the dataset of `run`, which has ended."""
        return self.start_bench("--resume", run.report_path, "--duration", "0s", "--read-back")

    def get_status(self) -> Json:
        return dict(json.loads(self.run_command("status", "--json").stdout))

    def find_replicas(self, key: str) -> list[Node]:
        """Returns the nodes that store `key`, leader first."""
        location = json.loads(self.run_command("locate", key, "--json").stdout)
        return [self.nodes[self._addresses.index(address.partition("/")[0])]
                for address in location["replicas"]]

    def is_healthy(self) -> bool:
        """Returns whether exactly the started nodes are up and every group has three replicas."""
        self.check_nodes()
        try:
            status = self.get_status()
        except CommandError:
            return False
        up_addresses = [node["address"] for node in status["nodes"]
                        if node["up"] and "/" not in node["address"]]
        return (sorted(up_addresses) == sorted(node.address for node in self.get_started_nodes())
                and not status["groups_under_replicated"] and not status["groups_unavailable"]
                and not status["unavailable_ranges"])

    def wait_until_healthy(self, timeout_seconds: float = 120) -> None:
        """Requires several healthy reports in a row, since a report may predate a fault."""
        reports: deque[bool] = deque([False] * 5, maxlen=5)

        def is_stable() -> bool:
            reports.append(self.is_healthy())
            return all(reports)

        try:
            wait_until(is_stable, f"the cluster in {self.directory} is healthy", timeout_seconds)
        except TimeoutError as error:
            status = self.run_command("status", check=False)
            raise TimeoutError(f"{error}\n{status.stdout}{status.stderr}") from None

    def confirm_replaced_disks(self) -> None:
        """Runs the operator's step after a disk replacement, which must risk no data."""
        previous_ids = [node["previous_id"] for node in self.get_status()["unconfirmed_nodes"]]
        if previous_ids:
            self.run_command("node", "remove", "--dead", *previous_ids)

    def make_power_off_options(self, lost_nodes: Sequence[Node] = ()) -> list[object]:
        """Returns the options with which a forced recovery needs no lease to stop `lost_nodes`."""
        return ["--powered-off", "--remaining-nodes", len(self.nodes) - len(lost_nodes)]

    def wait_until_groups_are_founded(self) -> None:
        wait_until(lambda: self.get_status()["groups"] >= _GROUPS_PER_NODE * len(self.nodes),
                   "every node has founded its groups")

    def sum_metrics(self, nodes: Sequence[Node] = ()) -> dict[str, float]:
        """Returns each Prometheus sample, summed over `nodes` or all started. Requires `http`."""
        totals: dict[str, float] = {}
        text = self._fetch_metrics(nodes or self.get_started_nodes())
        text = re.sub(r'thread="\d+",?', "", text).replace("{}", "")
        for name, value in re.findall(r"^(rpstore\S+) (\S+)$", text, re.MULTILINE):
            totals[name] = totals.get(name, 0) + float(value)
        return totals

    def _fetch_metrics(self, nodes: Sequence[Node]) -> str:
        """Runs in the cluster's network: outside it, an address could denote another host."""
        program = ("import http.client, sys\n"
                   "for connection in map(http.client.HTTPConnection, sys.argv[1:]):\n"
                   "    connection.request('GET', '/metrics')\n"
                   "    print(connection.getresponse().read().decode())")
        addresses = [str(node.http_address) for node in nodes]
        return subprocess.check_output([*self._network.get_wrapper(CLIENTS), sys.executable, "-c",
                                        program, *addresses], text=True)

    def measure_cpu_seconds(self) -> float:
        return sum(node.measure_cpu_seconds() for node in self.nodes)

    def measure_disk_bytes(self) -> int:
        return sum(node.measure_disk_bytes() for node in self.nodes)

    def make_client_command(self, arguments: Sequence[object]) -> list[str]:
        return ["env", f"RPSTORE_SEEDS={self.seeds}", "RPSTORE_CLUSTER_FILE=none",
                *map(str, [self.binary_path, *arguments, *self._client_options])]
