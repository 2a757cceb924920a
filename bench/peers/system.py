"""The interface of a measured database, and its implementation for rpstore."""

import os
import time
from abc import ABC, abstractmethod
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster, Process, get_binary_path, measure_disk_bytes, reserve_port

REPLICA_COUNT = 3
CPUS_PER_REPLICA = 2
CACHE_GIB = 4
QUIET_COMPACTION_SECONDS = 13  # rpstore merges its runs 10 s after the last flush.


@dataclass(frozen=True)
class Resources:
    directory: Path
    programs_directory: Path  # Contains the conda environments.
    replica_cpus: Sequence[Sequence[int]]
    client_cpus: Sequence[int]


class System(ExitStack, ABC):
    """Three replicas that acknowledge a write once two have synced it. Stops them at exit."""

    name: str
    # A system that cannot sustain the common scan rates gets this fraction of them.
    scan_rate_fraction = 1.0
    # A system whose largest scans are far from the fastest gets this fraction of their samples.
    large_sample_fraction = 1.0
    # The closed-loop writer counts to try, by batch size. Higher ones gained nothing
    # (journal/peer-comparison.md).
    writer_counts = {1: [64, 256], 100: [8, 32]}
    batches_per_writer = 1  # In flight at once.

    def __init__(self, resources: Resources) -> None:
        super().__init__()
        self.resources = resources
        self.replicas: list[Process] = []
        self.bench_command: list[object] = []
        resources.directory.mkdir()

    @abstractmethod
    def start(self) -> None:
        """Sets `replicas` and `bench_command`, and returns when the system accepts writes."""

    def finish_preload(self) -> None:
        """Runs the maintenance that an operator would run after a bulk load."""

    @abstractmethod
    def measure_table_bytes(self) -> int:
        """Returns the disk space of one replica's records and indexes, without its logs."""

    def measure_cpu_seconds(self) -> float:
        return sum(replica.measure_cpu_seconds() for replica in self.replicas)

    def get_data_directory(self, index: int) -> Path:
        return self.resources.directory / f"node{index}"


class PeerSystem(System):
    def reserve_ports(self) -> list[int]:
        return [self.enter_context(reserve_port()).getsockname()[1] for _ in range(REPLICA_COUNT)]

    def start_replica(self, command: Sequence[object], wrapper: Sequence[str] = ()) -> Process:
        index = len(self.replicas)
        replica = Process(command, self.resources.directory / f"node{index}.log",
                          self.resources.replica_cpus[index], wrapper)
        self.callback(replica.kill)
        self.replicas.append(replica)
        return replica

    def set_bench_target(self, system: str, address: str) -> None:
        self.bench_command = [get_binary_path().with_name("peer_bench"), "bench",
                              "--system", system, "--address", address]


class Rpstore(System):
    name = "rpstore"
    writer_counts = {1: [3000, 5000], 100: [16, 32]}
    batches_per_writer = 16

    def get_program_path(self) -> Path:
        return get_binary_path()

    def start(self) -> None:
        cluster = self.enter_context(Cluster(
            self.resources.directory, REPLICA_COUNT, node_cpus=self.resources.replica_cpus,
            server_options=["--memory-limit", f"{CACHE_GIB}GiB"],
            binary_path=self.get_program_path()))
        self.replicas = [node.get_process() for node in cluster.nodes]
        self.bench_command = [cluster.binary_path, "bench", "--seeds", cluster.seeds]

    def finish_preload(self) -> None:
        time.sleep(QUIET_COMPACTION_SECONDS)

    def measure_table_bytes(self) -> int:
        directory = self.get_data_directory(0)
        return measure_disk_bytes(directory) - sum(map(measure_disk_bytes, directory.rglob("wal")))


class PreviousRpstore(Rpstore):
    """The servers and the load generator of RPSTORE_PREVIOUS_BINARY."""

    name = "rpstore-previous"

    def get_program_path(self) -> Path:
        return Path(os.environ["RPSTORE_PREVIOUS_BINARY"]).resolve()
