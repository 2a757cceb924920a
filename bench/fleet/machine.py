"""One machine's view of one run: the fleet, its directories and the programs that it starts."""

import gzip
import time
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from fleet.scenario import Scenario
from fleet.timetable import Timetable
from harness import Process

_SEED_COUNT = 30
_MAX_SAVED_LOG_BYTES = 1 << 20


@dataclass(frozen=True)
class Fleet:
    servers: Sequence[str]
    writers: Sequence[str]
    dispatchers: Sequence[str]
    port: int
    tls_directory: Path | None

    @property
    def http_port(self) -> int:
        return self.port + 1

    @property
    def floor_port(self) -> int:
        return self.port + 2

    @property
    def seeds(self) -> str:
        return ",".join(f"{host}:{self.port}" for host in self.servers[:_SEED_COUNT])

    def get_role(self, host: str) -> str:
        if host in self.servers:
            return "server"
        return "writer" if host in self.writers else "dispatcher"


@dataclass(frozen=True)
class MachineRun:
    fleet: Fleet
    host: str
    scenario: Scenario
    timetable: Timetable
    build_directory: Path
    work_directory: Path
    output_directory: Path
    _cleanups: ExitStack = field(default_factory=ExitStack)

    def start_program(self, log_name: str, program: str, *arguments: object) -> Process:
        process = Process([self.build_directory / program, *arguments],
                          self.work_directory / f"{log_name}.log")
        self._cleanups.callback(process.kill)
        return process

    def save_file(self, path: Path) -> None:
        """Compresses `path` into the output directory. A long log loses its beginning."""
        content = path.read_bytes()
        if path.suffix == ".log":
            content = content[-_MAX_SAVED_LOG_BYTES:]
        (self.output_directory / f"{path.name}.gz").write_bytes(gzip.compress(content))

    def close(self) -> None:
        """Kills the programs that still run, and saves all logs."""
        self._cleanups.close()
        for path in self.work_directory.glob("*.log"):
            self.save_file(path)


def wait_for_exit(process: Process, deadline: float) -> str:
    """Returns the output. Raises unless `process` succeeds by the Unix time `deadline`."""
    return process.wait_for_success(max(0.0, deadline - time.time()))
