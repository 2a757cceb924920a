"""Network namespaces whose links have a delay and a rate limit, and whose hosts can stall."""

import os
from pathlib import Path

from harness.network import CLIENTS, NamespaceNetwork, get_ip_address
from harness.process import Process, wait_until


class EmulatedNetwork(NamespaceNetwork):
    """Routes all packets through the program `link_emulator`. It supports no partitions."""

    server_options: tuple[str, ...] = ()  # The servers need --tls-dir or --insecure.

    def __init__(self, emulator_path: Path, directory: Path, node_count: int, *,
                 round_trip_ms: float, client_megabits: int, server_megabits: int, mtu: int,
                 cpus: list[int]) -> None:
        super().__init__()
        self._mtu = mtu
        fifo_path = directory / "link_commands"
        os.mkfifo(fifo_path)
        self._commands = os.open(fifo_path, os.O_RDWR)
        self._emulator = Process(
            [emulator_path, node_count + 1, get_ip_address(CLIENTS), round(500 * round_trip_ms),
             client_megabits, server_megabits, fifo_path],
            directory / "link_emulator.log", cpus, self.get_wrapper(CLIENTS))
        devices_path = Path(f"/proc/{self._emulator.pid}/net/dev")
        wait_until(lambda: f"link{node_count}:" in devices_path.read_text(),
                   "link_emulator has created its devices", timeout_seconds=10)
        self._run_ip(CLIENTS, ["link delete eth0"])
        self._attach_host(CLIENTS)

    def stall_host(self, host: int, seconds: float) -> None:
        """Holds back the packets from and to `host`, as a suspended virtual machine does."""
        os.write(self._commands, f"{host - CLIENTS} {round(1e6 * seconds)}\n".encode())

    def close(self) -> None:
        self._emulator.kill()
        os.close(self._commands)
        super().close()

    def _attach_host(self, host: int) -> None:
        device = f"link{host - CLIENTS}"
        self._run_ip(CLIENTS, [f"link set dev {device} netns {self._holders[host].pid}"])
        self._run_ip(host, ["link set dev lo up",
                            f"link set dev {device} mtu {self._mtu} txqueuelen 10000 up",
                            f"address add {get_ip_address(host)}/16 dev {device}"])
