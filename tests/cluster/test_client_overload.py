"""A C++ client that is offered far more than it can serve, against real nodes.

bench/client_benchmark.cc generates the loads. Their goodput is not asserted.
"""

import json

from harness import Process, get_binary_path
from known_bugs import known_bug


def run_client_benchmark(cluster, name):
    """Returns the counters of the benchmark `name`."""
    report_path = cluster.directory / "client_benchmark.json"
    Process(["env", f"RPSTORE_SEEDS={cluster.seeds}",
             get_binary_path().with_name("client_benchmark"), f"--benchmark_filter={name}/",
             f"--benchmark_out={report_path}"],
            report_path.with_suffix(".log")).wait_for_success(timeout_seconds=300)
    [counters] = json.loads(report_path.read_text())["benchmarks"]
    return counters


def test_burst_of_large_scans_is_bounded_in_memory_and_fails_no_small_scan(cluster):
    cluster.run_command("bench", "--preload", 300_000, "--routes", 1, "--duration", "0s")
    counters = run_client_benchmark(cluster, "MeasureScanBurst/rate:300")
    assert counters["peak_mib"] < 1024
    assert counters["small_failed"] == 0
    assert counters["large_failed"] < 15 * 300


def test_saturated_io_thread_is_bounded_in_memory_and_reports_every_outcome(cluster):
    counters = run_client_benchmark(cluster, "MeasureSaturatedIoThread/rate:320000/batch:1")
    assert counters["peak_mib"] < 400
    stored_count, unknown_count, *refused_counts = (
        counters.get(code, 0) for code in ("ok", "outcome_unknown", "overloaded", "unavailable"))
    assert stored_count + unknown_count + sum(refused_counts) == 8 * 320_000
    record_count = int(cluster.run_command("scan", "--count").stdout)
    assert 0 < stored_count <= record_count <= stored_count + unknown_count
    with known_bug("k20-saturated-client-returns-late", intermittent=True):
        assert counters["max_ms"] <= 2100
