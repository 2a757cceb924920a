"""Fault scenarios. Each leaves every node started, and none may lose an acknowledged write."""

import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from audit.checker import Interval
from harness import CLIENTS, Cluster, NamespaceNetwork, Node, faults, wait_until

_HOTTEST_KEY = "K0000"


def wait_until_verified(cluster: Cluster) -> None:
    """`verify` reads all data, so it also starts the repair of damage that no client has met."""
    wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0,
               "rpstore verify succeeds", timeout_seconds=120)


class Scenarios:
    def __init__(self, cluster: Cluster, network: NamespaceNetwork | None,
                 generator: random.Random, max_fault_seconds: float) -> None:
        self.outages: list[Interval] = []  # No two nodes could communicate.
        self.single_failures: list[Interval] = []  # Exactly one node was down.
        self.backups: dict[Path, Interval] = {}
        self._cluster = cluster
        self._network = network
        self._generator = generator
        self._max_fault_seconds = max_fault_seconds

    def list_scenarios(self) -> dict[str, Callable[[], None]]:
        scenarios: dict[str, Callable[[], None]] = {
            **{name: partial(self._fail_one_node, faults.FAULTS[name])
               for name in ("kill", "stop", "pause", "reboot", "wipe")},
            "kill-quorum": partial(self._cause_outage, faults.kill_nodes, 1),
            "pause-quorum": partial(self._cause_outage, faults.pause_nodes, 1),
            "kill-all": partial(self._cause_outage, faults.kill_nodes, 0),
            "reboot-all": partial(self._cause_outage, faults.reboot_nodes, 0),
            "crash-loop": self._crash_repeatedly,
            "backup": self._back_up_during_crash,
            "rollback": self._roll_back_acknowledging_replica,
            "remove-dead": self._remove_dead_node,
            "corrupt-wal": partial(self._corrupt_files, "*.wal"),
            "corrupt-segment": partial(self._corrupt_files, "*.seg"),
            "corrupt-checkpoint": partial(self._corrupt_files, "checkpoint"),
            "corrupt-membership": partial(self._corrupt_files, "membership"),
        }
        if network := self._network:
            scenarios["partition"] = partial(self._partition_leader, network, False)
            scenarios["partition-one-way"] = partial(self._partition_leader, network, True)
            scenarios["cut-links"] = partial(self._cut_random_links, network)
        return scenarios

    def _fail_one_node(self, fault: faults.Fault) -> None:
        leader = self._find_replicas()[0]
        start = time.monotonic()
        with self._inject_fault(fault, [leader]):
            self.single_failures.append(Interval(start, self._sleep_randomly().end))

    def _cause_outage(self, fault: faults.Fault, survivor_count: int) -> None:
        survivors = self._find_replicas()[:survivor_count]
        with self._inject_fault(fault, self._list_other_nodes(survivors)):
            time.sleep(0.2)  # SIGSTOP takes effect asynchronously.
            self.outages.append(self._sleep_randomly())

    def _crash_repeatedly(self) -> None:
        """Strikes again during recovery and elections."""
        for _ in range(8):
            fault = self._generator.choice(
                [faults.kill_nodes, faults.reboot_nodes, faults.pause_nodes])
            with self._inject_fault(fault, self._generator.sample(self._cluster.nodes, 2)):
                time.sleep(self._generator.uniform(0, 0.4))
            time.sleep(self._generator.uniform(0, 0.3))

    def _back_up_during_crash(self) -> None:
        path = self._cluster.directory / f"backup-{len(self.backups)}"
        leader, start = self._find_replicas()[0], time.monotonic()
        backup = self._cluster.start_command("backup", path)
        time.sleep(self._generator.uniform(0, 0.1))
        with self._inject_fault(faults.kill_nodes, [leader]):
            backup.wait_for_success()
            self.backups[path] = Interval(start, time.monotonic())

    def _roll_back_acknowledging_replica(self) -> None:
        """Leaves the only copy of some acknowledged writes on a paused node."""
        leader, follower, lagging_follower = self._find_replicas()
        copy_directory = follower.data_directory.with_suffix(".copy")
        with self._inject_fault(faults.kill_nodes, [follower]):
            shutil.copytree(follower.data_directory, copy_directory)
        self._cluster.wait_until_healthy()
        restart = self._generator.choice([faults.kill_nodes, faults.reboot_nodes])
        with ExitStack() as stack:
            with self._inject_fault(faults.kill_nodes, [lagging_follower]):
                time.sleep(1)
                stack.enter_context(self._inject_fault(faults.pause_nodes, [leader]))
                with self._inject_fault(restart, [follower]):
                    follower.wipe_disk()
                    copy_directory.rename(follower.data_directory)
            time.sleep(1)
            self._sleep_randomly()

    def _remove_dead_node(self) -> None:
        """One replica is lost and another reboots, with a disk that is in fact current."""
        lost_node, rebooted_node = self._generator.sample(self._find_replicas(), 2)
        with self._inject_fault(faults.wipe_disk, [lost_node]):
            with self._inject_fault(faults.reboot_nodes, [rebooted_node]):
                self._sleep_randomly()
            wait_until(lambda: self._cluster.get_status()["nodes_up"]
                       == len(self._cluster.get_started_nodes()), "the rebooted node is up")
            self._cluster.run_command("node", "remove", lost_node.address, "--dead",
                                      "--accept-data-loss", timeout_seconds=120)

    def _corrupt_files(self, pattern: str) -> None:
        node = self._generator.choice(self._find_replicas())
        with self._inject_fault(faults.kill_nodes, [node]):
            paths = sorted(node.data_directory.rglob(pattern))
            for path in self._generator.sample(paths, (len(paths) + 1) // 2):
                self._corrupt_file(path)
        self._sleep_randomly()
        wait_until_verified(self._cluster)

    def _corrupt_file(self, path: Path) -> None:
        content = bytearray(path.read_bytes())
        used_size = len(content.rstrip(b"\0"))
        damage = self._generator.choice(["flip", "flip", "zero", "truncate", "delete"])
        if damage == "delete" or not used_size:
            return path.unlink()
        offset = self._generator.randrange(used_size)
        if damage == "flip":
            content[offset] ^= 1 << self._generator.randrange(8)
        elif damage == "zero":
            content[offset:offset + 4096] = bytes(min(4096, len(content) - offset))
        else:
            del content[offset:]
        path.write_bytes(content)

    def _partition_leader(self, network: NamespaceNetwork, one_way: bool) -> None:
        """Clients still reach both sides."""
        leader = self._find_replicas()[0]
        sides = [[leader.index], [node.index for node in self._list_other_nodes([leader])]]
        network.partition(*self._generator.sample(sides, 2), one_way=one_way)
        self._sleep_randomly()
        network.heal()

    def _cut_random_links(self, network: NamespaceNetwork) -> None:
        hosts = [CLIENTS, *(node.index for node in self._cluster.nodes)]
        for _ in hosts:
            source, destination = self._generator.sample(hosts, 2)
            network.partition([source], [destination], one_way=True)
        self._sleep_randomly()
        network.heal()

    @contextmanager
    def _inject_fault(self, fault: faults.Fault, nodes: list[Node]) -> Iterator[None]:
        with fault(faults.FaultTarget(self._cluster, nodes, self._network, self._generator)):
            yield

    def _find_replicas(self) -> list[Node]:
        return self._cluster.find_replicas(_HOTTEST_KEY)[:3]

    def _list_other_nodes(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self._cluster.nodes if node not in nodes]

    def _sleep_randomly(self) -> Interval:
        start = time.monotonic()
        time.sleep(self._max_fault_seconds * self._generator.uniform(0.3, 1) ** 2)
        return Interval(start, time.monotonic())
