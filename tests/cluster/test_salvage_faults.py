"""`rpstore salvage` loses only what it cannot read, and names the disk that has failed."""

import fcntl
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import Cluster
from harness.cluster import get_binary_path
from record_files import import_records, make_records

RECORD_COUNT = 2000


@pytest.fixture(scope="module")
def stopped_directory(tmp_path_factory):
    """A node with two event loops. Half of the records are in segment files, and half in logs."""
    with Cluster(tmp_path_factory.mktemp("cluster"), server_options=["--threads", "2"]) as cluster:
        cluster.wait_until_groups_are_founded()
        records = make_records("R1/", RECORD_COUNT)
        import_records(cluster, records[::2])
        cluster.run_command("compact", "--all")
        import_records(cluster, records[1::2])
        cluster.run_command("verify")
        for node in cluster.nodes:
            node.kill()
    return cluster.nodes[0].data_directory


@pytest.fixture(scope="module")
def fault_library(tmp_path_factory):
    path = tmp_path_factory.mktemp("library") / "file_faults.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", path,
                    Path(__file__).with_name("file_faults.c")], check=True)
    return path


@pytest.fixture
def run_salvage(fault_library, tmp_path):
    """A function that salvages a directory to an output that allows no symbolic link."""
    def run(directory, **faults):
        return subprocess.run(
            [get_binary_path(), "salvage", directory, "--output", tmp_path / "output"],
            env={"LD_PRELOAD": fault_library, **faults}, capture_output=True, text=True,
            timeout=120, check=False)
    return run


def count_records(result):
    return sum(map(int, re.findall(r"(\d+) records$", result.stdout, re.MULTILINE)))


def find_segment(directory):
    return max(directory.rglob("*.seg"), key=lambda path: path.stat().st_size)


def test_output_needs_no_symbolic_links(stopped_directory, run_salvage):
    result = run_salvage(stopped_directory)
    assert (result.returncode, count_records(result)) == (0, RECORD_COUNT), result


def test_concurrent_command_is_no_running_node(stopped_directory, run_salvage):
    descriptor = os.open(stopped_directory, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    result = run_salvage(stopped_directory)
    os.close(descriptor)
    assert (result.returncode, count_records(result)) == (0, RECORD_COUNT), result


def test_failing_output_is_no_damage_of_a_copy(stopped_directory, run_salvage):
    result = run_salvage(stopped_directory, FAULT_OPEN_PATH=".rpbackup")
    assert result.returncode != 0 and "cannot write to --output" in result.stderr, result
    assert "UNREADABLE" not in result.stdout


def test_bad_sector_of_a_log_hides_no_other_record(stopped_directory, run_salvage):
    log_path = next(find_segment(stopped_directory).parents[3].glob("wal/*.wal"))
    result = run_salvage(stopped_directory, FAULT_BAD_SECTOR_PATH=log_path)
    assert (result.returncode, count_records(result)) == (3, RECORD_COUNT), result
    assert "LATER WRITES MAY BE MISSING" in result.stdout


def test_segment_that_cannot_be_opened_hides_no_other_record(stopped_directory, run_salvage):
    result = run_salvage(stopped_directory, FAULT_OPEN_PATH=find_segment(stopped_directory))
    assert result.returncode == 3 and "  UNREADABLE [" in result.stdout, result
    assert RECORD_COUNT // 2 <= count_records(result) < RECORD_COUNT


def test_empty_directory_of_an_event_loop_is_reported(stopped_directory, run_salvage, tmp_path):
    directory = shutil.copytree(stopped_directory, tmp_path / "data")
    shutil.rmtree(directory / "thread-1")
    (directory / "thread-1").mkdir()
    result = run_salvage(directory)
    assert result.returncode == 3 and "thread-1: UNREADABLE" in result.stdout, result
