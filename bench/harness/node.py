"""One `rpstore server` process and its directories."""

import shutil
import signal
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from harness.process import CommandError, Process, measure_disk_bytes


@dataclass(eq=False)
class Node:
    index: int
    address: str
    http_address: str | None
    data_directory: Path
    runtime_directory: Path
    log_path: Path
    command: list[object] = field(repr=False)  # May be changed before a restart.
    cpus: Sequence[int] = ()
    wrapper: Sequence[str] = ()
    process: Process | None = None  # None while the node is deliberately stopped.
    _earlier_cpu_seconds: float = 0

    def start(self) -> None:
        assert self.process is None, f"node {self.index} is already started"
        command = [*self.command, "--listen", self.address, "--data-dir", self.data_directory,
                   "--runtime-dir", self.runtime_directory]
        if self.http_address:
            command += ["--http", self.http_address]
        self.process = Process(command, self.log_path, self.cpus, self.wrapper)

    def kill(self) -> None:
        """Sends SIGKILL. The witness survives, as it does after a process crash."""
        self._detach_process().kill()

    def stop(self) -> None:
        """Sends SIGTERM and requires a clean exit."""
        process = self._detach_process()
        process.send_signal(signal.SIGTERM)
        process.wait_for_success(timeout_seconds=60)

    def wait_for_failure(self) -> str:
        """Requires the node to exit by itself with an error, and returns the end of its log."""
        assert self.process is not None, f"node {self.index} is stopped"
        try:
            self.process.wait_for_success(timeout_seconds=60)
        except CommandError as error:
            self.process = None
            return str(error)
        raise RuntimeError(f"node {self.index} exited with status 0")

    def restart(self) -> None:
        self.kill()
        self.start()

    def pause(self) -> None:
        self.get_process().send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.get_process().send_signal(signal.SIGCONT)

    def delete_witness(self) -> None:
        """Makes the next start of the stopped node equivalent to one after a reboot."""
        shutil.rmtree(self.runtime_directory)

    def wipe_disk(self) -> None:
        """Gives the stopped node an empty disk, and so a new node id at its next start."""
        shutil.rmtree(self.data_directory)

    def get_process(self) -> Process:
        """Raises an error with the end of the node's log if it has exited by itself."""
        assert self.process is not None, f"node {self.index} is stopped"
        if not self.process.is_running():
            raise RuntimeError(f"node {self.index} exited:\n{self.process.wait_for_success()}")
        return self.process

    def measure_cpu_seconds(self) -> float:
        """Returns the total over all runs of the node."""
        if not self.process:
            return self._earlier_cpu_seconds
        current_seconds = self.get_process().measure_cpu_seconds(with_descendants=False)
        return self._earlier_cpu_seconds + current_seconds

    def measure_disk_bytes(self) -> int:
        return measure_disk_bytes(self.data_directory)

    def _detach_process(self) -> Process:
        process = self.get_process()
        self._earlier_cpu_seconds = self.measure_cpu_seconds()
        self.process = None
        return process
