"""What all scenarios share: fault injection, and the record of faults that the checker needs."""

import json
import random
import signal
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import mkdtemp
from unittest import mock

from audit.checker import Interval
from audit.expiry import RetentionSetting
from audit.history import FIRST_KEY, SPREAD_ROUTES, Operation, format_route_key, format_tail_key
from harness import (
    CLIENTS, Cluster, NamespaceNetwork, Node, Process, faults, get_binary_path, wait_until,
)
from harness.script import log_progress

REPLACE_AFTER = "4s"
TESTS_DIRECTORY = Path(__file__).resolve().parents[1]


def _format_next_key(route: str) -> str:
    """Returns a key just after the route's insertion point."""
    return format_route_key(route, time.time() + 5, "next")


@dataclass
class Injector:
    cluster: Cluster
    network: NamespaceNetwork | None
    generator: random.Random
    max_fault_seconds: float
    has_hot_load: bool
    has_spread_routes: bool
    outages: list[Interval] = field(default_factory=list)  # No two nodes could communicate.
    single_failures: list[Interval] = field(default_factory=list)  # At most one node was down.
    backups: dict[Path, Interval] = field(default_factory=dict)
    retention_settings: list[RetentionSetting] = field(default_factory=list)
    _recorder_count: int = 0

    def start_recorder(self, name: str, clients: str, *options: object,
                       environment: Iterable[str] = ()) -> Process:
        cluster = self.cluster
        return Process(
            ["env", f"PYTHONPATH={cluster.directory / 'python'}:{TESTS_DIRECTORY}", *environment,
             sys.executable, "-m", "audit.recorder", "--name", name, "--clients", clients,
             "--seed", self.generator.randrange(10**9), "--seeds", cluster.seeds,
             "--http", ",".join(str(node.http_address) for node in cluster.nodes),
             "--binary", get_binary_path(), "--directory", cluster.directory, *options],
            cluster.directory / f"recorder-{name}.log",
            wrapper=self.network.get_wrapper(CLIENTS) if self.network else ())

    @contextmanager
    def run_recorder(self, clients: str, *options: object,
                     environment: Iterable[str] = ()) -> Iterator[str]:
        """Runs the set `clients` of audit.recorder during the block, and yields its name."""
        name = f"{clients.replace('-', '_')}{self._recorder_count}"
        self._recorder_count += 1
        recorder = self.start_recorder(name, clients, *options, environment=environment)
        try:
            wait_until((self.cluster.directory / f"{name}.stalls").exists, f"{name} has started")
            yield name
        finally:
            recorder.send_signal(signal.SIGTERM)
            recorder.wait_for_success(timeout_seconds=120)

    @contextmanager
    def run_second_cluster(self) -> Iterator[Cluster]:
        """Runs it on the hosts of the first, whose network must stay open afterwards."""
        network = self.get_network()
        directory = Path(mkdtemp(prefix="second-", dir=self.cluster.directory))
        with mock.patch.object(network, "close"), Cluster(directory, network=network) as cluster:
            yield cluster

    @contextmanager
    def require_success(self) -> Iterator[None]:
        """Requests that start during the block, with the default timeout, must succeed."""
        start = time.monotonic()
        yield
        self.single_failures.append(Interval(start, time.monotonic()))

    def record_operations(self, operations: Iterable[Operation]) -> None:
        """Saves them beside the clients' histories, so that an aborted run can be checked too."""
        with (self.cluster.directory / "operator.history").open("a") as output:
            output.writelines(json.dumps(operation) + "\n" for operation in operations)

    def inject_fault(self, fault: faults.Fault, *nodes: Node) -> AbstractContextManager[None]:
        return fault(faults.FaultTarget(self.cluster, list(nodes), self.network, self.generator))

    @contextmanager
    def suspend_replacement(self) -> Iterator[None]:
        self.cluster.run_command("config", "set", "replace-after", "1h")
        yield
        self.cluster.run_command("config", "set", "replace-after", REPLACE_AFTER)

    def get_network(self) -> NamespaceNetwork:
        assert self.network, "the scenario requires user namespaces"
        return self.network

    def find_replicas(self) -> list[Node]:
        """Returns the replicas of a spread or hot tail, or else of FIRST_KEY, leader first."""
        if self.has_spread_routes and (routes := self.list_spread_routes()):
            return self.find_tail_replicas(self.generator.choice(routes))
        key = format_tail_key() if self.has_hot_load else FIRST_KEY
        return self.cluster.find_replicas(key)[:3]

    def find_tail_replicas(self, route: str) -> list[Node]:
        """Returns those of a random hash slot."""
        return self.cluster.find_replicas(_format_next_key(route))[:3]

    def count_tail_groups(self, route: str) -> int:
        key = _format_next_key(route)
        listing = self.cluster.run_command("buckets", "--from", key, "--to", key + "0", "--json",
                                           check=False)  # A fault may leave a gap.
        return len({bucket["group"] for bucket in json.loads(listing.stdout)})

    def list_spread_routes(self) -> list[str]:
        return [route for route in SPREAD_ROUTES if self.count_tail_groups(route) > 1]

    def list_other_nodes(self, *nodes: Node) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in nodes]

    def sleep_randomly(self) -> Interval:
        start = time.monotonic()
        time.sleep(self.max_fault_seconds * self.generator.uniform(0.3, 1) ** 2)
        return Interval(start, time.monotonic())

    def wait_until_nodes_are_up(self) -> None:
        wait_until(lambda: self.cluster.get_status()["nodes_up"]
                   == len(self.cluster.get_started_nodes()), "the started nodes are up")

    def wait_until_verified(self) -> None:
        """`verify` reads all data, so it also starts the repair of damage that no client read."""
        self.retry_command("verify")

    def retry_command(self, name: str, *options: str) -> str:
        """Repeats a command until it succeeds, and returns the standard output of all attempts."""
        outputs = []

        def try_command() -> bool:
            result = self.cluster.run_command(name, *options, check=False)
            outputs.append(result.stdout)
            if result.returncode:
                log_progress(f"{name} failed: {result.stderr[:300]!r}")
            return result.returncode == 0

        wait_until(try_command, f"rpstore {name} succeeds", timeout_seconds=120)
        return "".join(outputs)
