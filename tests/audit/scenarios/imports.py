"""Scenarios in which nodes fail during `import --overwrite` of a file that repeats keys."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from audit.history import END_KEY, IMPORT_PREFIX, OK, KeyRange, Write, hash_value
from audit.injector import Injector
from audit.restoration import scan_range
from harness import CommandError, Node, Process, faults, wait_until
from harness.script import log_progress

_LINE_COUNT = 30_000
_SECTION_LINE_COUNT = 5000  # Exceeds the size of an import's batch.


def import_during_failover(injector: Injector) -> None:
    fault = injector.generator.choice([faults.kill_nodes, faults.pause_nodes])
    with _record_import(injector) as (process, replicas, _):
        with injector.inject_fault(fault, replicas[0]):
            process.wait_for_success(timeout_seconds=120)


def import_during_outage(injector: Injector) -> None:
    """Outlasts the timeout, so the import retries puts of unknown outcome, or must be repeated."""
    with _record_import(injector) as (process, replicas, arguments):
        with injector.inject_fault(faults.pause_nodes, *injector.generator.sample(replicas, 2)):
            time.sleep(7)
        try:
            process.wait_for_success(timeout_seconds=120)
        except CommandError:
            log_progress(f"repeating the import after {process.read_log()[-200:]!r}")
            injector.cluster.wait_until_healthy()
            injector.cluster.run_command(*arguments)


@contextmanager
def _record_import(injector: Injector) -> Iterator[tuple[Process, list[Node], list[object]]]:
    """Yields the running import, its range's replicas and its arguments. It must then succeed."""
    cluster, start = injector.cluster, time.monotonic()
    # No other client scans these keys: a repeated import stores the earlier values again.
    prefix = f"{IMPORT_PREFIX}{start:.0f}/"
    keys = _draw_keys(injector, prefix)
    path = cluster.directory / "import.csv"
    path.write_text("key,value\n" + "".join(f"{key},{index}\n" for index, key in enumerate(keys)))
    replicas = cluster.find_replicas(prefix)[:3]
    arguments: list[object] = ["import", path, "--overwrite"]
    process = cluster.start_command(*arguments)
    wait_until(lambda: not process.is_running()
               or cluster.run_command("get", keys[0], check=False).returncode == 0,
               "the import stores a record")
    log_progress(f"the import is running at the fault: {process.is_running()}")
    yield process, replicas, arguments
    end = time.monotonic()
    injector.record_operations(
        Write("import", "put", start, end, OK, *KeyRange.for_key(key), hash_value(str(index)))
        for index, key in enumerate(keys))
    cluster.wait_until_healthy()
    injector.record_operations([scan_range(cluster, KeyRange(prefix, prefix + END_KEY))])


def _draw_keys(injector: Injector, prefix: str) -> list[str]:
    """Every second section repeats recent keys. The batches of the others can be pipelined."""
    generator = injector.generator
    keys: list[str] = []
    for index in range(_LINE_COUNT):
        if index // _SECTION_LINE_COUNT % 2 and generator.random() < 0.2:
            keys.append(keys[-generator.randint(1, _SECTION_LINE_COUNT)])
        else:
            keys.append(prefix + generator.randbytes(4).hex())
    return keys
