"""`rpstore bench` and `rpstore check` against a real cluster."""

import json
import time
from pathlib import Path

import pytest

from harness import Cluster, CommandError


def test_shards_load_one_dataset_and_read_all_of_it_back(cluster: Cluster, tmp_path: Path) -> None:
    common = ["--seed", 1, "--preload", 5000, "--routes", 50, "--insert-rate", 500,
              "--warmup", "0s", "--duration", "2s", "--read-back", "--start-time", time.time() + 8]
    runs = [cluster.start_bench(*common, "--shard", f"{index}/3") for index in range(3)]
    for run in runs:
        run.wait_for_report()
    paths = [run.report_path for run in runs]
    assert "2 of 3 shards" in cluster.run_command("bench", "merge", *paths[:2], check=False).stderr

    cluster.run_command("bench", "merge", *paths, "--json", tmp_path / "merged.json")
    counters = json.loads((tmp_path / "merged.json").read_text())["measurements"]["counters"]
    stored_count = int(cluster.run_command("scan", "--count").stdout)
    assert counters["preloaded_records"] + counters["acknowledged_inserts"] == stored_count
    assert counters["read_back_records"] == stored_count


def test_read_back_names_a_lost_record(shared_cluster: Cluster) -> None:
    run = shared_cluster.start_bench("--preload", 2000, "--routes", 20, "--route-prefix", "Lost",
                                     "--duration", "0s")
    run.wait_for_report()
    first_record = shared_cluster.run_command("scan", "--route", "Lost7", "--limit", 1,
                                              "--format", "jsonl")
    key = json.loads(first_record.stdout)["key"]
    shared_cluster.run_command("erase", key)
    with pytest.raises(CommandError, match=f"lacks acknowledged record {key}"):
        shared_cluster.start_read_back(run).wait_for_report()


def test_check_needs_every_history_of_the_keys(shared_cluster: Cluster, tmp_path: Path) -> None:
    histories = [tmp_path / "first", tmp_path / "second"]
    for index, history in enumerate(histories):
        shared_cluster.run_command("bench", "mixed", "--seed", 1, "--shard", f"{index}/2",
                                   "--duration", "1s", "--history", history)
    assert ": 0 violations" in shared_cluster.run_command("check", *histories).stdout
    result = shared_cluster.run_command("check", histories[1], check=False)
    assert result.returncode == 3
    assert "unwritten_record" in result.stdout


@pytest.mark.parametrize("arguments, message", [
    ("bench --shard 3/3", "0 <= I < N"),
    ("bench --shard 0/2 --seed 1", "--start-time"),
    ("bench --insert-rate -5", "--insert-rate is -5"),
    ("bench --scan-rate nan", "--scan-rate is nan"),
    ("bench --batch 0", "--batch is 0"),
    ("bench --route-prefix a/b", "contains '/'"),
    ("bench --resume /dev/null", "cannot read report"),
    ("bench --resume /", "cannot read report"),
    ("bench --json /", "cannot write report"),
    ("bench mixed --history /", "cannot create history file"),
    ("check /dev/null", "not a version 1 history file"),
])
def test_invalid_input_is_a_usage_error(shared_cluster: Cluster, arguments: str,
                                        message: str) -> None:
    result = shared_cluster.run_command(*arguments.split(), check=False, timeout_seconds=20)
    assert result.returncode == 2
    assert message in result.stderr
