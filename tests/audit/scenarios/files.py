"""Scenarios in which intact files are missing or unreadable for a while."""

import os
import resource
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

from audit.injector import Injector
from audit.scenarios.disks import stop_acknowledging_follower
from harness import Node, faults
from harness.script import log_progress

FileFault = Callable[[Node, Path], AbstractContextManager[None]]

_SEGMENT_PATTERN = "**/*.seg"
_PATTERNS = ("groups", "groups/*", "groups/*/checkpoint", "wal", "wal/*.wal", _SEGMENT_PATTERN,
             "identity", "inventory", "membership")
_RUN_SECONDS = 2


@contextmanager
def move_away(node: Node, path: Path) -> Iterator[None]:
    moved_path = node.data_directory.with_suffix(".moved") / path.relative_to(node.data_directory)
    moved_path.parent.mkdir(parents=True, exist_ok=True)
    with suppress(FileNotFoundError):  # A running node deletes files.
        path.rename(moved_path)
    yield
    if moved_path.exists():
        os.renames(moved_path, path)


@contextmanager
def deny_access(_: Node, path: Path) -> Iterator[None]:
    mode = path.stat().st_mode
    path.chmod(0)
    yield
    with suppress(FileNotFoundError):  # A peer's copy may have replaced a segment.
        path.chmod(mode)


def start_follower_without_files(fault: FileFault, injector: Injector) -> None:
    """The follower is the only running replica with the latest writes when its files return."""
    replicas = injector.find_replicas()
    with stop_acknowledging_follower(injector, *replicas):
        _start_without_files(fault, injector, [replicas[1]], injector.generator.choice(_PATTERNS))


def start_all_without_files(fault: FileFault, injector: Injector) -> None:
    nodes = injector.cluster.nodes
    with injector.inject_fault(faults.kill_nodes, *nodes):
        for pattern in injector.generator.sample(_PATTERNS, 4):
            _start_without_files(fault, injector, nodes, pattern)


def move_files_of_running_nodes(injector: Injector) -> None:
    """Files of all three replicas disappear. They return while the nodes are stopped."""
    nodes = injector.find_replicas()
    with _apply_fault(move_away, injector, nodes, injector.generator.choice(_PATTERNS)):
        _end_nodes(nodes)
    for node in nodes:
        node.start()


def exhaust_descriptors(injector: Injector) -> None:
    """All three replicas get EMFILE for every new file and connection. They may exit."""
    nodes, limits = injector.find_replicas(), resource.getrlimit(resource.RLIMIT_NOFILE)
    processes = [node.get_process() for node in nodes]
    for process in processes:
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    injector.sleep_randomly()
    for process in processes:
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, limits)
    time.sleep(_RUN_SECONDS)
    for node, process in zip(nodes, processes):
        if not process.is_running():
            assert "Too many open files" in node.wait_for_failure()
            node.start()


def _start_without_files(fault: FileFault, injector: Injector, nodes: Sequence[Node],
                         pattern: str) -> None:
    is_root = injector.network or os.geteuid() == 0
    wrapper = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] if is_root else []
    with _apply_fault(fault, injector, nodes, pattern):
        for node in nodes:
            original_wrapper, node.wrapper = node.wrapper, [*node.wrapper, *wrapper]
            node.start()
            node.wrapper = original_wrapper
        _end_nodes(nodes)


@contextmanager
def _apply_fault(fault: FileFault, injector: Injector, nodes: Sequence[Node],
                 pattern: str) -> Iterator[None]:
    """Applies `fault` to all paths that match `pattern`, or to every second one."""
    step = injector.generator.choice([1, 2])
    paths = [(node, path) for node in nodes
             for path in sorted(node.data_directory.glob(pattern))[::-step]]
    log_progress(f"{fault.__name__} of {len(paths)} paths that match {pattern}")
    with ExitStack() as stack:
        for node, path in paths:
            stack.enter_context(fault(node, path))
        yield


def _end_nodes(nodes: Sequence[Node]) -> None:
    """Kills the nodes that have not exited by themselves after _RUN_SECONDS."""
    deadline = time.monotonic() + _RUN_SECONDS
    for node in nodes:
        assert node.process
        while node.process.is_running() and time.monotonic() < deadline:
            time.sleep(0.05)
        node.process.kill()
        node.process = None
