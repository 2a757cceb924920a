"""What the command-line scripts have in common."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.process import CommandError


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="parent of the run's directory, on a real disk")
    return parser


def log_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


@contextmanager
def log_failure(description: str) -> Iterator[None]:
    """Logs and suppresses the failure of a command or of I/O, so that an unattended run goes on."""
    try:
        yield
    except (CommandError, OSError, subprocess.TimeoutExpired) as error:
        log_progress(f"{description} FAILED: {error}")


@contextmanager
def create_run_directory(parent: Path) -> Iterator[Path]:
    """Yields a new directory, which is deleted unless the run fails."""
    parent.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="rpstore-", dir=parent.resolve()))
    log_progress(f"data and logs are in {directory}, and are kept if the run fails")
    yield directory
    shutil.rmtree(directory)


def select_cpus(start: int, stop: int) -> list[int]:
    """Returns the CPUs at indexes [start, stop) of this process's affinity mask."""
    cpus = sorted(os.sched_getaffinity(0))
    if start < stop and stop > len(cpus):
        raise SystemExit(f"the run needs {stop} CPUs, and this process may use {len(cpus)}")
    return cpus[start:stop]


def divide_cpus(node_count: int) -> tuple[list[int], list[list[int]]]:
    """Returns the CPUs of the clients, and a list of one CPU for each node in turn.

    Clients get CPUs of their own only if the nodes are numerous enough to starve them.
    """
    cpus = sorted(os.sched_getaffinity(0))
    client_cpus = cpus[:len(cpus) // 4] if node_count > 4 * len(cpus) else []
    return client_cpus, [[cpu] for cpu in cpus[len(client_cpus):]]
