"""The fleet benchmark, with one loopback address for each machine."""

import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fleet.scenario import read_variants
from harness import Process, get_binary_path, issue_certificates, reserve_port, wait_until

BENCH_DIRECTORY = Path(__file__).parents[2] / "bench"
HOSTS = [f"127.0.7.{index}" for index in range(1, 6)]
SCENARIO = """
shards_per_writer = 1
start_seconds = 6
preload_seconds = 8
floor_seconds = 0
probe_rate = 50
read_back_seconds = 10
dataset = { routes = 4, preload = 2000, insert-rate = 100 }

[[traffic]]
name = "prompt"
profile = "any-route"
options = { insert-rate = 100, scan-rate = 20 }
cold_start_seconds = 1
steady_seconds = 3
cooldown_seconds = 4
resend_seconds = 8
warms_up_paths = true
watched_route = 1
faults = [{ name = "crash", kind = "crash", zone = 1, at_seconds = 6, duration_seconds = 1 }]
commands = [{ name = "scan", arguments = "scan --from R{index} --to S --limit 1", at_seconds = 1 }]
"""


def run_fleet(tmp_path, lost_writers=()):
    """Returns the result of report_fleet.py, and the rows of its table."""
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    issue_certificates(tmp_path / "tls", ["node", "admin"])
    with reserve_port() as reservation:
        command = [sys.executable, BENCH_DIRECTORY / "run_fleet.py", tmp_path / "scenario.toml",
                   "--servers", *HOSTS[:3], "--writers", HOSTS[3], *lost_writers,
                   "--dispatchers", HOSTS[4], "--tls-dir", tmp_path / "tls",
                   "--start-time", time.time() + 2, "--builds", get_binary_path().parent,
                   "--directory", tmp_path, "--port", reservation.getsockname()[1]]
        machines = [Process([*command, "--host", host, "--output-directory", tmp_path / host],
                            tmp_path / f"{host}.log") for host in [*HOSTS, *lost_writers]]
        for machine in machines[len(HOSTS):]:
            wait_until(lambda: any(tmp_path.glob("*/run-*/preload.json.gz")), "the preload ends")
            machine.kill()
        for machine in machines[:len(HOSTS)]:
            machine.wait_for_success(timeout_seconds=120)
    result = subprocess.run([sys.executable, BENCH_DIRECTORY / "report_fleet.py", tmp_path],
                            capture_output=True, text=True, check=False)
    return result, dict(line.strip("| ").split(" | ", 1) for line in result.stdout.splitlines()
                        if line.startswith("| "))


def test_records_of_a_lost_writer_are_unknown_and_the_others_are_checked(tmp_path):
    result, rows = run_fleet(tmp_path, lost_writers=["127.0.7.6"])
    assert result.returncode == 1
    assert "the reports contain 2 of 3 shards" in result.stdout
    assert "records of shards that have no report" in result.stdout
    assert rows["prompt: records checked / violations"].endswith(" / 0")
    assert rows["read-back: records / failed scans / violations"].endswith(" / 0 / 0")


def test_machines_run_all_phases_and_the_report_has_their_figures(tmp_path):
    result, rows = run_fleet(tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    record_count, *problems = rows["read-back: records / failed scans / violations"].split(" / ")
    assert int(record_count.replace(",", "")) == pytest.approx(3000, abs=10)
    assert problems == ["0", "0"]
    assert "prompt: crash (1 hit): failed inserts / scans" in rows
    assert any(label.startswith("prompt: probe large_") for label in rows)
    assert {"preload", "scan_100, typical", "scan_100, slowest 1%", "server", HOSTS[4]} <= set(rows)
    assert 'tail of route 1, by second: {"0": 1}' in result.stdout
    assert all(float(rate) > 0 for rate in rows["received client write"].split(" | "))
    assert "slowest 1% of scan 1-100" in result.stdout
    assert re.search(r"scan, in [0-9.]+ s:\nKEY.*\nR1/", result.stdout)
    assert len(next(tmp_path.glob("*-prompt.csv")).read_text().splitlines()) == 1 + len(HOSTS)
    assert "crash (1 hit)" in next(tmp_path.glob("*-prompt.svg")).read_text()


@pytest.mark.parametrize("path", sorted((BENCH_DIRECTORY / "fleet/scenarios").glob("*.toml")),
                         ids=lambda path: path.stem)
def test_faults_of_shipped_scenarios_are_within_the_cooldown(path):
    scenarios = read_variants(path, server_count=60).values()
    assert all(scenario.dataset["preload"] > 0 for scenario in scenarios)
    for traffic in (traffic for scenario in scenarios for traffic in scenario.traffic):
        for fault in traffic.faults:
            assert fault.at_seconds >= traffic.cold_start_seconds + traffic.steady_seconds
            assert fault.at_seconds + fault.duration_seconds <= traffic.load_seconds


def test_scenario_with_an_unknown_key_is_refused(tmp_path):
    (tmp_path / "scenario.toml").write_text("preload_second = 1" + SCENARIO)
    with pytest.raises(SystemExit, match="preload_second"):
        read_variants(tmp_path / "scenario.toml", server_count=3)


def test_variant_overrides_only_its_own_keys(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO + """
[variants.large]
dataset.preload = 9000
traffic.prompt.options.scan-rate = 50
[variants.plain]
""")
    large, plain = read_variants(tmp_path / "scenario.toml", server_count=3).values()
    assert large.dataset == {**plain.dataset, "preload": 9000}
    assert large.traffic[0].options == {"insert-rate": 100, "scan-rate": 50}
    assert plain.traffic[0].options == {"insert-rate": 100, "scan-rate": 20}
