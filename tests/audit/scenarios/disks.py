"""Scenarios with old, damaged and full disks."""

import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from audit.injector import Injector
from harness import Node, Process, faults, wait_until

_TMPFS_FREE_BYTES = 512 << 20
_DISK_REPORT_SECONDS = 3  # The documented time until a leader knows of a follower's free space.


def restore_old_disk(injector: Injector) -> None:
    replicas = injector.find_replicas()
    follower = replicas[1]
    copy_directory = _copy_disk(injector, follower)
    with stop_acknowledging_follower(injector, *replicas):
        follower.wipe_disk()
        copy_directory.rename(follower.data_directory)
        if injector.generator.random() < 0.5:
            follower.delete_witness()


def restore_old_file(pattern: str, injector: Injector) -> None:
    """Replaces one of a follower's files that match `pattern` with an earlier version."""
    replicas = injector.find_replicas()
    data_directory = replicas[1].data_directory
    copy_directory = _copy_disk(injector, replicas[1])

    def list_changed_files() -> list[Path]:
        names = []
        for old_path in sorted(copy_directory.rglob(pattern)):
            if _is_tombstone(old_path):
                continue
            name = old_path.relative_to(copy_directory)
            with suppress(FileNotFoundError):
                if old_path.read_bytes() != (data_directory / name).read_bytes():
                    names.append(name)
        return names

    wait_until(list_changed_files, f"a file that matches {pattern} changes", timeout_seconds=120)
    injector.wait_until_verified()  # Only a replica that has caught up can be rolled back.
    with stop_acknowledging_follower(injector, *replicas):
        # The node may have deleted or renamed the files in the meantime.
        name = injector.generator.choice(list_changed_files() or [
            max(copy_directory.rglob(pattern)).relative_to(copy_directory)])
        shutil.copy(copy_directory / name, data_directory / name)
    shutil.rmtree(copy_directory)


def _is_tombstone(path: Path) -> bool:
    return path.name == "checkpoint" and not any(path.parent.glob("state-*"))


def _copy_disk(injector: Injector, node: Node) -> Path:
    copy_directory = node.data_directory.with_suffix(".copy")
    with injector.inject_fault(faults.kill_nodes, node):
        shutil.copytree(node.data_directory, copy_directory)
    injector.cluster.wait_until_healthy()
    return copy_directory


@contextmanager
def stop_acknowledging_follower(injector: Injector, leader: Node, follower: Node,
                                lagging_follower: Node) -> Iterator[None]:
    """Yields while only the stopped `follower` and the paused `leader` have the latest writes."""
    with ExitStack() as stack:
        with injector.inject_fault(faults.kill_nodes, lagging_follower):
            time.sleep(1)
            stack.enter_context(injector.inject_fault(faults.pause_nodes, leader))
            with injector.inject_fault(faults.kill_nodes, follower):
                yield
        time.sleep(1)
        injector.sleep_randomly()


def corrupt_files(pattern: str, injector: Injector) -> None:
    node = injector.generator.choice(injector.find_replicas())
    with injector.inject_fault(faults.kill_nodes, node):
        paths = sorted(node.data_directory.rglob(pattern))
        for path in injector.generator.sample(paths, (len(paths) + 1) // 2):
            _corrupt_file(path, injector.generator)
        missing_paths = [path for path in paths if not path.exists() and path.suffix != ".seg"]
        inventory = (node.data_directory / "inventory").read_bytes()
        if any(bytes(path.relative_to(node.data_directory)) in inventory for path in missing_paths):
            node.start()
            assert "is missing" in node.wait_for_failure().splitlines()[-1]
            for path in missing_paths:
                path.touch()  # The operator declares the file lost.
    injector.sleep_randomly()
    injector.wait_until_verified()


def _corrupt_file(path: Path, generator: random.Random) -> None:
    content = bytearray(path.read_bytes())
    used_size = len(content.rstrip(b"\0"))
    damage = generator.choice(["flip", "flip", "zero", "truncate", "delete"])
    if damage == "delete" or not used_size:
        return path.unlink()
    offset = generator.randrange(used_size)
    if damage == "flip":
        content[offset] ^= 1 << generator.randrange(8)
    elif damage == "zero":
        content[offset:offset + 4096] = bytes(min(4096, len(content) - offset))
    else:
        del content[offset:]
    path.write_bytes(content)


def fill_follower_disk(injector: Injector) -> None:
    """Leaves a follower no free byte, and then kills the leader, so that commits need it."""
    leader, follower, _ = injector.find_replicas()
    with _run_on_tmpfs(injector, follower) as data_directory:
        injector.cluster.wait_until_healthy()
        filler_path = data_directory / "filler"
        result = subprocess.run(["cp", "/dev/zero", filler_path], capture_output=True, check=False,
                                env={"LC_ALL": "C"})
        assert b"No space left" in result.stderr, result
        time.sleep(_DISK_REPORT_SECONDS)
        with injector.inject_fault(faults.kill_nodes, leader):
            injector.sleep_randomly()
        filler_path.unlink()
        time.sleep(_DISK_REPORT_SECONDS)
        injector.cluster.wait_until_healthy()


@contextmanager
def _run_on_tmpfs(injector: Injector, node: Node) -> Iterator[Path]:
    """Moves the node's data to a tmpfs in a private mount namespace, and yields a path to it."""
    size_bytes = 2 * node.measure_disk_bytes() + _TMPFS_FREE_BYTES
    holder = Process(
        ["unshare", "--mount", "sh", "-c",
         'mount -t tmpfs -o "size=$0" tmpfs "$1" && exec sleep 1d',
         size_bytes, node.data_directory],
        Path(os.devnull), wrapper=injector.get_network().get_wrapper(node.index))
    wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n",
               f"a tmpfs is mounted on {node.data_directory}")
    tmpfs_directory = Path(f"/proc/{holder.pid}/root{node.data_directory}")
    original_wrapper = node.wrapper
    with injector.inject_fault(faults.kill_nodes, node):
        shutil.copytree(node.data_directory, tmpfs_directory, dirs_exist_ok=True)
        node.wrapper = [*original_wrapper, "nsenter", "--target", str(holder.pid), "--mount"]
    yield tmpfs_directory
    with injector.inject_fault(faults.kill_nodes, node):
        copy_directory = shutil.copytree(tmpfs_directory, node.data_directory.with_suffix(".copy"))
        holder.kill()
        node.wipe_disk()
        copy_directory.rename(node.data_directory)
        node.wrapper = original_wrapper
