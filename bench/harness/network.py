"""The two networks that a cluster can run on: loopback, and namespaces that can be partitioned."""

import ipaddress
import itertools
import os
import socket
import subprocess
from collections.abc import Iterable
from pathlib import Path

from harness.process import Process, reserve_port, wait_until

# A host is a node's index, or this value for the host of all clients.
CLIENTS = -1


class LoopbackNetwork:
    server_options: tuple[str, ...] = ()

    def __init__(self, ports: Iterable[int] = ()) -> None:
        """The first addresses get `ports`, and the others get free ports."""
        self._ports = iter(ports)
        self._reservations: list[socket.socket] = []

    def allocate_address(self, host: int) -> str:
        self._reservations.append(reserve_port(next(self._ports, 0)))
        return f"127.0.0.1:{self._reservations[-1].getsockname()[1]}"

    def get_wrapper(self, host: int) -> list[str]:
        return []

    def close(self) -> None:
        for reservation in self._reservations:
            reservation.close()


def get_ip_address(host: int) -> ipaddress.IPv4Address:
    return ipaddress.IPv4Address("10.200.1.0") + host


def _get_mac_address(host: int) -> str:
    return "02:00:" + get_ip_address(host).packed.hex(":")


class NamespaceNetwork:
    """One network namespace per host, on a bridge with no connection to the machine's network.

    The namespaces belong to a user namespace, so root is not required.
    """

    server_options: tuple[str, ...] = ("--insecure",)
    _CREATE_COMMAND = ["unshare", "--user", "--map-root-user", "--net"]

    def __init__(self) -> None:
        self._holders: dict[int, Process] = {}
        self._ports = itertools.count(7400)
        self._cut_links: set[tuple[int, int]] = set()
        self._create_namespace(CLIENTS, self._CREATE_COMMAND)
        self._run_ip(CLIENTS, ["link add name eth0 type bridge"])
        self._configure_interface(CLIENTS)

    @classmethod
    def is_permitted(cls) -> bool:
        return subprocess.run([*cls._CREATE_COMMAND, "true"], check=False).returncode == 0

    def allocate_address(self, host: int) -> str:
        if host not in self._holders:
            self._create_namespace(host, [*self.get_wrapper(CLIENTS), "unshare", "--net"])
            self._attach_host(host)
        return f"{get_ip_address(host)}:{next(self._ports)}"

    def get_wrapper(self, host: int) -> list[str]:
        """Returns the command prefix that runs a program on `host`."""
        pid = self._holders[host].pid
        return ["nsenter", "--target", str(pid), "--user", "--net", "--preserve-credentials"]

    def partition(self, sources: Iterable[int], destinations: Iterable[int],
                  one_way: bool = False) -> None:
        """Silently drops the packets between two sets of hosts, in addition to earlier cuts."""
        links = set(itertools.product(sources, destinations))
        if not one_way:
            links |= {(destination, source) for source, destination in links}
        self._cut_links |= links
        self._update_neighbors(links)

    def reconnect(self, sources: Iterable[int], destinations: Iterable[int]) -> None:
        """Heals both directions between two sets of hosts, and keeps the other cuts."""
        links = set(itertools.product(sources, destinations))
        links |= {(destination, source) for source, destination in links}
        self._cut_links -= links
        self._update_neighbors(links)

    def heal(self) -> None:
        links, self._cut_links = self._cut_links, set()
        self._update_neighbors(links)

    def limit_link(self, host: int, megabits_per_second: int, queue_ms: int,
                   limit_egress: bool = False) -> None:
        """Limits the rate at which a node receives, and with `limit_egress` also sends."""
        self._limit_device(CLIENTS, f"node{host}", megabits_per_second, queue_ms)
        if limit_egress:
            self._limit_device(host, "eth0", megabits_per_second, queue_ms)

    def limit_uplink(self, host: int, megabits_per_second: int, queue_ms: int) -> None:
        """Limits the rate at which `host`, which may be CLIENTS, sends.

        As at a switch, and unlike at the host's own device, its TCP is not told of a drop.
        """
        self._run_ip(host, ["link add name uplink up type ifb"])
        self._limit_device(host, "uplink", megabits_per_second, queue_ms)
        self._run_batch("tc", host, [
            "qdisc add dev eth0 clsact",
            "filter add dev eth0 egress u32 match u32 0 0"
            " action mirred egress redirect dev uplink"])

    def remove_uplink_limit(self, host: int) -> None:
        self._run_batch("tc", host, ["qdisc del dev eth0 clsact"])
        self._run_ip(host, ["link del dev uplink"])

    def close(self) -> None:
        for holder in self._holders.values():
            holder.kill()

    def _limit_device(self, host: int, device: str, megabits_per_second: int,
                      queue_ms: int) -> None:
        self._run_batch("tc", host, [
            f"qdisc add dev {device} root handle 1: htb default 1",
            f"class add dev {device} parent 1: classid 1:1 htb"
            f" rate {megabits_per_second}mbit quantum 1514",
            f"qdisc add dev {device} parent 1:1 bfifo"
            f" limit {megabits_per_second * 125 * queue_ms}"])

    def _create_namespace(self, host: int, wrapper: list[str]) -> None:
        holder = Process(["sleep", "infinity"], Path(os.devnull), wrapper=wrapper)
        self._holders[host] = holder
        wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n",
                   f"{' '.join(wrapper)} has created a namespace", timeout_seconds=20)

    def _attach_host(self, host: int) -> None:
        pid = self._holders[host].pid
        self._run_ip(CLIENTS, [f"link add name node{host} type veth peer name eth0 netns {pid}",
                               f"link set dev node{host} master eth0 up"])
        self._configure_interface(host)

    def _configure_interface(self, host: int) -> None:
        self._run_ip(host, ["link set dev lo up",
                            f"link set dev eth0 address {_get_mac_address(host)} up",
                            f"address add {get_ip_address(host)}/16 dev eth0"])
        self._update_neighbors({link for other in self._holders
                                for link in [(host, other), (other, host)]})

    def _update_neighbors(self, links: set[tuple[int, int]]) -> None:
        # A cut link resolves to the sender's own MAC address, and the bridge drops such frames.
        for source, outgoing_links in itertools.groupby(sorted(links), key=lambda link: link[0]):
            self._run_ip(source, [
                f"neighbor replace {get_ip_address(link[1])} dev eth0 nud permanent lladdr "
                + _get_mac_address(source if link in self._cut_links else link[1])
                for link in outgoing_links])

    def _run_ip(self, host: int, commands: list[str]) -> None:
        self._run_batch("ip", host, commands)

    def _run_batch(self, program: str, host: int, commands: list[str]) -> None:
        subprocess.run([*self.get_wrapper(host), program, "-batch", "-"],
                       input="\n".join(commands) + "\n", text=True, check=True)


Network = LoopbackNetwork | NamespaceNetwork
