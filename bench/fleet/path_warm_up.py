"""Sends a datagram to every machine, for networks that delay the first packet to an idle peer."""

import random
import socket
import time
from collections.abc import Sequence
from contextlib import suppress

from fleet.timetable import Timetable, sleep_until

# Before the cold start or the fault.
_START_LEAD_SECONDS = 20
_END_LEAD_SECONDS = 4


def warm_up_paths(host: str, hosts: Sequence[str], port: int, timetable: Timetable) -> None:
    """Returns after the last cold start or fault of the phases that have `warms_up_paths`."""
    event_times = [phase.start + seconds for phase in timetable.traffic_phases
                   if phase.traffic.warms_up_paths
                   for seconds in (0, *(fault.at_seconds for fault in phase.traffic.faults))]
    addresses = list(map(socket.gethostbyname, random.sample(hosts, len(hosts))))
    interval_seconds = (_START_LEAD_SECONDS - _END_LEAD_SECONDS) / len(addresses)
    # The bound port spares the other machines an ICMP error for each of their datagrams.
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((host, port))
        for event_time in (event_time for event_time in event_times if event_time > time.time()):
            for index, address in enumerate(addresses):
                sleep_until(event_time - _START_LEAD_SECONDS + index * interval_seconds)
                with suppress(OSError):  # The machine may be down.
                    sender.sendto(b"", (address, port))
            sleep_until(event_time)
