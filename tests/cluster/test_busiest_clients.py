"""The busiest clients in `status` and in the log of slow scans."""

import json
import time

from harness import issue_certificates, run_rpstore, wait_until


def test_status_and_slow_scan_log_name_the_busiest_certificate(start_cluster, tmp_path):
    certificates = issue_certificates(tmp_path)
    cluster = start_cluster(server_options=["--tls-dir", certificates["node"], "--threads", 2],
                            client_options=["--tls-dir", certificates["admin"]])
    assert cluster.get_status()["busiest_clients"] == []

    def run_as(role, *arguments):
        return run_rpstore(*arguments, "--seeds", cluster.seeds, "--tls-dir", certificates[role])

    path = tmp_path / "records.jsonl"
    path.write_text("".join(json.dumps({"key": f"k{index}", "value": "v" * 100}) + "\n"
                            for index in range(20000)))
    assert run_as("writer", "import", path).returncode == 0
    assert run_as("reader", "get", "k1").returncode == 0
    writer, reader = cluster.get_status()["busiest_clients"]
    assert (writer["name"], writer["role"], writer["host"]) == ("test-writer", "writer",
                                                                "127.0.0.1")
    assert reader["name"] == "test-reader"
    assert writer["bytes_per_second"] > 10 * reader["bytes_per_second"] > 0
    assert writer["certificate_id"] in cluster.run_command("status").stdout

    mistyped = cluster.run_command("cert", "revoke", "0" * 32, check=False)
    assert mistyped.returncode == 2 and "none of the busiest" in mistyped.stderr
    assert "test-writer" in cluster.run_command("cert", "revoke", writer["certificate_id"]).stdout
    assert "revoked" in run_as("writer", "get", "k1").stderr

    def list_slow_scan_lines():
        return [line for node in cluster.nodes for line in node.log_path.read_text().splitlines()
                if "slow scan:" in line]

    def has_logged_slow_scan():
        for node in cluster.nodes:
            node.pause()
        time.sleep(0.1)
        for node in cluster.nodes:
            node.resume()
        return list_slow_scan_lines()

    cluster.start_bench("--duration", "60s", "--warmup", "0s", "--preload", 1000, "--routes", 5,
                        "--insert-rate", 100, "--scan-rate", 100)
    wait_until(has_logged_slow_scan, "a slow scan is logged", 20)
    for line in list_slow_scan_lines():
        assert '"test-admin" at 127.0.0.1 (' in line.partition("busiest clients of this node:")[2]


def test_client_without_tls_is_named_by_its_host(cluster):
    cluster.run_command("put", "key", "value")
    [client] = cluster.get_status()["busiest_clients"]
    assert (client["host"], client["name"], client["role"]) == ("127.0.0.1", "", "")
