"""The packaged alert rules fire for the faults that they describe."""

import json
import subprocess

import pytest

from test_http import ROOT


def check_alert(directory, name, input_series, evaluation_time, is_firing):
    selector = f'alertname="{name}", alertstate="firing", severity="critical"'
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
