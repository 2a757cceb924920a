"""The packaged alert rules fire for the faults that they describe."""

import json
import re
import subprocess

import pytest

from harness import wait_until
from test_http import ROOT, send_request
from test_local_cluster import is_listening


def check_alert(directory, name, input_series, evaluation_time, is_firing, severity="critical"):
    selector = f'alertname="{name}", alertstate="firing", severity="{severity}"'
    check = {"expr": f"count(ALERTS{{{selector}}})", "eval_time": evaluation_time,
             "exp_samples": [{"labels": "{}", "value": 1}] if is_firing else []}
    test_path = directory / "test.yml"
    test_path.write_text(json.dumps({
        "rule_files": [str(ROOT / "packaging/alerts.yml")],
        "tests": [{"interval": "1m", "input_series": input_series, "promql_expr_test": [check]}]}))
    result = subprocess.run([ROOT / "build/promtool", "test", "rules", test_path],
                            capture_output=True, text=True)
    assert result.returncode == 0, result


def test_disk_alert_fires_hours_before_a_slowly_filling_disk_refuses_writes(tmp_path):
    # The disk loses 1 MiB a minute, and reaches the reserve of 1 GiB after five hours.
    series = {"series": 'rpstore_disk_available_bytes{instance="node"}',
              "values": f"{2**30 + 300 * 2**20}-{2**20}x120"}
    reserve = {"series": 'rpstore_disk_reserve_bytes{instance="node"}', "values": f"{2**30}+0x120"}
    check_alert(tmp_path, "RpstoreDiskFillsSoon", [series, reserve], "2h", is_firing=True)


@pytest.mark.parametrize("up_values, is_firing", [
    (["1 0 0 0", "1 0 0 0", "1 1 0 0"], True),
    (["1 stale", "1 stale", "1 stale"], True),
    (["1 0 0 0", "1 0 0 0", "1 1 1 1"], False),
])
def test_critical_alert_fires_while_no_node_is_scraped(tmp_path, up_values, is_firing):
    series = [{"series": f'up{{job="rpstore", instance="node{index}"}}', "values": values}
              for index, values in enumerate(up_values)]
    check_alert(tmp_path, "RpstoreClusterDown", series, "3m", is_firing)


def test_alerts_fire_while_nodes_run_without_their_volumes(start_cluster, tmp_path):
    cluster = start_cluster(http=True)
    node = cluster.nodes[0]

    def check_alerts(is_firing):
        metrics = send_request(node, "GET", "/metrics")[1]
        series = [{"series": name, "values": f"{float(value):f}+0x10"}
                  for name, value in re.findall(r"^(rpstore\S+) (\d+)$", metrics, re.MULTILINE)]
        check_alert(tmp_path, "RpstoreClusterEmpty", series, "1m", is_firing)
        check_alert(tmp_path, "RpstoreNodeNotJoined", series, "6m", is_firing, severity="warning")

    wait_until(lambda: cluster.sum_metrics([node])["rpstore_replicas"] > 0, "a replica is counted")
    wait_until(lambda: send_request(node, "GET", "/readyz")[0] == 200, "the node is ready")
    check_alerts(is_firing=False)
    for member in cluster.nodes:
        member.kill()
        member.wipe_disk()
        member.delete_witness()
    for member in cluster.nodes:
        member.start()
    wait_until(lambda: is_listening(int(node.http_address.split(":")[1])), "the node listens")
    check_alerts(is_firing=True)
