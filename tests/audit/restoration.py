"""Reads a backup by restoring it into a new cluster, which fails during the restore."""

import json
import random
import re
import time
from pathlib import Path

from audit.checker import Interval
from audit.history import END_KEY, FIRST_KEY, OK, SPREAD_ROUTES, KeyRange, Read, hash_value
from harness import Cluster, CommandError, wait_until
from harness.script import log_progress


def read_backup(path: Path, interval: Interval, generator: random.Random) -> list[Read]:
    """Returns the backup as scans of the recording clients' keys during `interval`."""
    arguments = ["restore", path, *generator.choice([[], ["--overwrite"]])]
    with Cluster(path.with_suffix(".restored")) as cluster:
        if resume_options := _interrupt_restore(cluster, arguments):
            log_progress(f"resuming the restore of {path.name} with {resume_options}")
            cluster.run_command(*arguments, *resume_options)
        reads = [scan_range(cluster, key_range) for key_range
                 in [KeyRange(FIRST_KEY, END_KEY), *map(KeyRange.for_route, SPREAD_ROUTES)]]
    return [read._replace(kind="backup", start=interval.start, end=interval.end) for read in reads]


def scan_range(cluster: Cluster, key_range: KeyRange) -> Read:
    """A range that ends at END_KEY is scanned without an upper bound."""
    start = time.monotonic()
    output = cluster.run_command(
        "scan", "--format", "jsonl", "--from", key_range.low,
        *([] if key_range.high == END_KEY else ["--to", key_range.high])).stdout
    records = list(map(json.loads, output.splitlines()))
    return Read("cli", "scan", start, time.monotonic(), OK, *key_range,
                [record["key"] for record in records],
                [hash_value(record["value"]) for record in records])


def _interrupt_restore(cluster: Cluster, arguments: list[object]) -> list[str]:
    """Returns the options that the error names for resuming, or none if the restore succeeded."""
    # A surviving leader would later commit the parts that were in flight.
    failed_nodes = cluster.find_replicas(FIRST_KEY)[:2]
    restore = cluster.start_command(*arguments)
    wait_until(lambda: not restore.is_running()
               or cluster.run_command("scan", "--limit", 1, "--format", "jsonl").stdout,
               "the restore stores a record")
    for node in failed_nodes:
        node.kill()
    try:
        restore.wait_for_success(timeout_seconds=120)
        resume_options = []
    except CommandError:
        if not (match := re.search(r"--from-part \d+", restore.read_log())):
            raise
        resume_options = match[0].split()
    for node in failed_nodes:
        node.start()
    cluster.wait_until_healthy()
    return resume_options
