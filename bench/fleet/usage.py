"""Samples a machine's resource use into a CSV file, and reads it back as rates."""

import csv
import os
import socket
import threading
import time
from itertools import pairwise
from pathlib import Path

import psutil  # type: ignore[import]

_INTERVAL_SECONDS = 2
_SAMPLER_NICENESS = 19  # A sample takes milliseconds, for which a one-core server must not wait.
_COUNTERS = ("busy_percent", "rpstore_percent", "packets", "sent_kb", "received_kb",
             "retransmissions", "user_percent", "kernel_percent", "steal_percent",
             "disk_wait_percent", "written_kb")
_GAUGES = ("sockets", "used_mib")
COLUMNS = (*_COUNTERS, *_GAUGES)

Usage = dict[str, float]  # "time", the counters per second, and the gauges.


def _find_interface(host: str) -> str:
    address = socket.gethostbyname(host)
    return next((name for name, entries in psutil.net_if_addrs().items()
                 if any(entry.address == address for entry in entries)), "lo")


def _read_tcp_counters() -> dict[str, int]:
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values)))


def _measure_child_cpu_seconds() -> float:
    own_times = psutil.Process().cpu_times()
    return float(own_times.children_user + own_times.children_system
                 + sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children()))


def record_usage(host: str, path: Path) -> None:
    """Appends a row to `path` every few seconds, and never returns."""
    os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), _SAMPLER_NICENESS)
    interface = _find_interface(host)
    percent_per_second = 100 / psutil.cpu_count()
    with path.open("a", buffering=1) as file:
        while True:
            try:
                child_seconds = _measure_child_cpu_seconds()
            except psutil.NoSuchProcess:
                continue
            cpu, tcp = psutil.cpu_times(), _read_tcp_counters()
            network = psutil.net_io_counters(pernic=True)[interface]
            values = ((sum(cpu) - cpu.idle - cpu.iowait) * percent_per_second,
                      child_seconds * percent_per_second,
                      network.packets_sent + network.packets_recv,
                      network.bytes_sent / 1000, network.bytes_recv / 1000, tcp["RetransSegs"],
                      (cpu.user + cpu.nice) * percent_per_second,
                      (cpu.system + cpu.irq + cpu.softirq) * percent_per_second,
                      cpu.steal * percent_per_second, cpu.iowait * percent_per_second,
                      psutil.disk_io_counters().write_bytes / 1000,
                      tcp["CurrEstab"], psutil.virtual_memory().used >> 20)
            print(f"{time.time():.2f}", *map(round, values), sep=",", file=file)
            time.sleep(_INTERVAL_SECONDS)


def read_usage(path: Path) -> list[Usage]:
    with path.open() as file:
        rows = [dict(zip(("time", *COLUMNS), map(float, row))) for row in csv.reader(file)]
    return [after | {name: (after[name] - before[name]) / (after["time"] - before["time"])
                     for name in _COUNTERS}
            for before, after in pairwise(rows)]
