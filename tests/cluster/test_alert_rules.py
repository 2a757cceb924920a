"""The packaged alert rules fire for the faults that they describe."""

import json
import subprocess

from test_http import ROOT


def test_disk_alert_fires_hours_before_a_slowly_filling_disk_refuses_writes(tmp_path):
    # The disk loses 1 MiB a minute, and reaches the reserve of 1 GiB after five hours.
    series = {"series": 'rpstore_disk_available_bytes{instance="node"}',
              "values": f"{2**30 + 300 * 2**20}-{2**20}x120"}
    reserve = {"series": 'rpstore_disk_reserve_bytes{instance="node"}', "values": f"{2**30}+0x120"}
    check = {"expr": 'count(ALERTS{alertname="RpstoreDiskFillsSoon", alertstate="firing"})',
             "eval_time": "2h", "exp_samples": [{"labels": "{}", "value": 1}]}
    test_path = tmp_path / "test.yml"
    test_path.write_text(json.dumps({
        "rule_files": [str(ROOT / "packaging/alerts.yml")],
        "tests": [{"interval": "1m", "input_series": [series, reserve],
                   "promql_expr_test": [check]}]}))
    result = subprocess.run([ROOT / "build/promtool", "test", "rules", test_path],
                            capture_output=True, text=True)
    assert result.returncode == 0, result
