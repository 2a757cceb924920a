"""Emulates a host that gives a share of a virtual machine's CPU time to other guests."""

import os
import random
import time

_MEAN_PERIOD_SECONDS = 0.02


def steal_cpu_time(steal_percent: int, end_time: float) -> None:
    """Occupies one core at real-time priority, in bursts, until Unix time `end_time`."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    try:
        while time.time() < end_time:
            period_seconds = random.uniform(0.5, 1.5) * _MEAN_PERIOD_SECONDS
            burst_end = time.monotonic() + period_seconds * steal_percent / 100
            while time.monotonic() < burst_end:
                pass
            time.sleep(period_seconds * (100 - steal_percent) / 100)
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
