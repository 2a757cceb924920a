"""Small runs of the addressing scenarios. A wrong answer fails the run that received it."""

from pathlib import Path

import pytest

import addressing
import decentralization
from harness import Cluster


@pytest.mark.parametrize("placement, scenarios", [
    ("scatter", "hot-tail new-clients stale-clients wide-scan held-writes"),
    ("balanced", "new-clients stale-clients")])
def test_scenarios_fail_no_request(tmp_path: Path, placement: str, scenarios: str) -> None:
    options = addressing.parse_options(
        "--nodes 5 --clients 100 --splits 100 --seconds 2 --settle-seconds 1 "
        f"--held-write-rate 500 --scenarios {scenarios}".split())
    reports = addressing.run_scenarios(options, tmp_path, placement, "32KiB")
    for name, report in reports.items():
        assert report["measurements"]["counters"]["checked_records"] > 0, name
        assert not report["measurements"]["error_examples"], name
    counters = reports["clients 100 splits stale"]["measurements"]["counters"]
    assert counters["stale_splits"] >= 100
    assert counters["scanner_iams"] > 0


def test_variants_differ_in_their_broadcasts(tmp_path: Path) -> None:
    options = addressing.parse_options("--nodes 6 --seconds 2 --scenarios variants".split())
    reports = addressing.run_scenarios(options, tmp_path, "scatter", "32KiB")
    counts = {name: reports[f"addressing {name}, new clients"]["measurements"]["counters"][
        "scanner_broadcasts"] for name in ("index", "image", "broadcast")}
    assert counts["index"] < min(counts["image"], counts["broadcast"])


def test_no_node_is_central(tmp_path: Path) -> None:
    options = decentralization.parse_options("--nodes 10 --records 1000".split())
    assert len(decentralization.run_outages(options, tmp_path)) > options.records


@pytest.mark.parametrize("arguments, message", [
    ("new-clients --clients 0", "--clients is 0"),
    ("hot-tail --tail-share 2", "--tail-share is 2"),
    ("stale-clients --preload 100 --clients 1 --max-records 1", "raise --max-records")])
def test_impossible_scenario_is_a_usage_error(shared_cluster: Cluster, arguments: str,
                                              message: str) -> None:
    result = shared_cluster.run_command("bench", *arguments.split(), check=False)
    assert result.returncode == 2
    assert message in result.stderr
