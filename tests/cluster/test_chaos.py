"""Short versions of the fault scripts in bench/, which raise an error on any wrong answer."""

from pathlib import Path

import pytest

import chaos
import growth
from harness import NamespaceNetwork
from harness.script import create_run_directory


def run_short_chaos(parent: Path, seconds: int, faults: list[str], placement: str) -> None:
    options = chaos.parse_options([
        "--nodes", "5", "--seconds", str(seconds), "--seed", "1", "--faults", *faults,
        "--max-fault-seconds", "4", "--replace-after", "3s", "--bucket-capacity", "32KiB",
        "--placement", placement, "--insert-rate", "300", "--mixed-rate", "400"])
    with create_run_directory(parent) as directory:
        result = chaos.run_chaos(options, directory)
    assert result.fault_counts
    assert result.status["splits"] > 0
    assert result.bench_report["measurements"]["counters"]["checked_records"] > 0


@pytest.mark.parametrize("faults", [["kill", "stop", "pause"], ["reboot", "wipe", "rollback"]])
def test_process_and_disk_faults_cause_no_wrong_answer(tmp_path: Path, faults: list[str]) -> None:
    run_short_chaos(tmp_path, 15, faults, "scatter")


@pytest.mark.skipif(not NamespaceNetwork.is_permitted(), reason="requires user namespaces")
@pytest.mark.parametrize("placement", ["scatter", "balanced"])
def test_partitions_cause_no_wrong_answer(tmp_path: Path, placement: str) -> None:
    run_short_chaos(tmp_path, 12, ["partition"], placement)


def test_grown_file_survives_the_kill_of_each_node_and_of_all(tmp_path: Path) -> None:
    options = growth.parse_options(["--nodes", "4", "--records", "30000", "--insert-rate", "6000",
                                    "--scan-rate", "20", "--bucket-capacity", "128KiB"])
    with create_run_directory(tmp_path) as directory:
        counters = growth.run_growth(options, directory)
    assert counters["read_back_records"] >= 30000
    assert counters["splits"] >= 30
