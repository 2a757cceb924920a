#!/usr/bin/python3
"""Prints this machine's speed, by which to choose the fleet benchmark's clients before a run.

The figures are the compressed MB per second of all CPUs, and the percentage of the time that a CPU
spent in stalls of over 5 ms.
"""

import argparse
import os
import time
import zlib
from concurrent.futures import ProcessPoolExecutor

_BLOCK_BYTES = 4096
_MIN_STALL_SECONDS = 0.005


def measure_cpu(cpu: int, seconds: float) -> tuple[int, float]:
    """Returns the compressed bytes and the stalled seconds."""
    os.sched_setaffinity(0, [cpu])
    block = os.urandom(_BLOCK_BYTES // 2).hex().encode()
    byte_count, stalled_seconds = 0, 0.0
    start = previous = time.monotonic()
    while previous < start + seconds:
        zlib.compress(block)
        byte_count += len(block)
        now = time.monotonic()
        if now - previous > _MIN_STALL_SECONDS:
            stalled_seconds += now - previous
        previous = now
    return byte_count, stalled_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=5)
    seconds = parser.parse_args().seconds
    cpus = os.sched_getaffinity(0)
    with ProcessPoolExecutor(len(cpus)) as pool:
        byte_counts, stalled_seconds = zip(*pool.map(measure_cpu, cpus, [seconds] * len(cpus)))
    print(f"{sum(byte_counts) / seconds / 1e6:.0f} MB/s, "
          f"{100 * sum(stalled_seconds) / seconds / len(cpus):.1f}% stalled")


if __name__ == "__main__":
    main()
