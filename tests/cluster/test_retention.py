"""The retention setting with the config, status and restore commands, against real nodes."""

from datetime import datetime, timedelta, timezone
from pathlib import Path

from harness import Cluster
from record_files import import_records, make_records, scan_records


def test_mistaken_retention_is_refused_and_a_backup_undoes_it(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    time = datetime.now(timezone.utc) - timedelta(days=2)
    records = make_records(f"R17/{time:%Y-%m-%dT%H:%M:%S.%fZ}/", 1000)
    import_records(cluster, records)
    cluster.run_command("backup", tmp_path / "backup")

    refused = cluster.run_command("config", "set", "retention", "18m", check=False)
    assert refused.returncode != 0 and "about 1000 records" in refused.stderr
    assert cluster.run_command("config", "get", "retention").stdout == "none\n"
    assert scan_records(cluster) == records

    cluster.run_command("config", "set", "retention", "18m", "--accept-data-loss")
    assert scan_records(cluster) == []
    assert "retention-cutoff = 2" in cluster.run_command("config", "get").stdout
    assert "retention 18m, cutoff 2" in cluster.run_command("status").stdout
    skipped = cluster.run_command("restore", tmp_path / "backup", check=False)
    assert skipped.returncode != 0 and "retention" in skipped.stderr

    cluster.run_command("config", "set", "retention", "none")
    assert scan_records(cluster) == []
    cluster.run_command("restore", tmp_path / "backup")
    assert scan_records(cluster) == records


def test_years_of_retention_include_their_leap_days(start_cluster) -> None:
    cluster = start_cluster(init_options=["--retention", "1y"])
    assert cluster.run_command("config", "get", "retention").stdout == f"{366 * 24}h\n"
    for period, day_count in ("5y", 1827), ("8y1d", 2923), ("100y", 36500):
        cluster.run_command("config", "set", "retention", period)
        assert cluster.run_command("config", "get", "retention").stdout == f"{day_count * 24}h\n"


def test_restore_reports_the_records_that_it_skips(cluster: Cluster, tmp_path: Path) -> None:
    old_time, new_time = (f"{datetime.now(timezone.utc) - timedelta(days):%Y-%m-%dT%H:%M:%S.%fZ}"
                          for days in (2, 1))
    expected = make_records(f"R17/{new_time}/", 20)
    import_records(cluster, make_records(f"R17/{old_time}/", 30) + expected)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("config", "set", "retention", "18m", "--accept-data-loss")
    cluster.run_command("config", "set", "retention", "1d12h")
    output = cluster.run_command("restore", tmp_path / "backup").stdout
    assert "Skipped 30 records" in output and f"up to {old_time[:19]}" in output
    assert scan_records(cluster) == expected
