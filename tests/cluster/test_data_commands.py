"""The record, scan and import commands, against real nodes."""

import base64
import csv
import io
import json
import re
import shlex
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from record_files import format_json_lines, import_records, make_records, scan_records


def get_exit_status(cluster: Cluster, *arguments: object) -> int:
    return cluster.run_command(*arguments, check=False).returncode


def test_record_commands_have_the_documented_exit_statuses(shared_cluster: Cluster) -> None:
    assert get_exit_status(shared_cluster, "get", "single") == 1
    assert get_exit_status(shared_cluster, "insert", "single", "first") == 0
    assert get_exit_status(shared_cluster, "insert", "single", "first") == 0
    assert get_exit_status(shared_cluster, "insert", "single", "second") == 1
    assert shared_cluster.run_command("get", "single").stdout == "first\n"
    shared_cluster.run_command("put", "single", "")
    assert shared_cluster.run_command("get", "single").stdout == "\n"
    shared_cluster.run_command("erase", "single")
    assert get_exit_status(shared_cluster, "get", "single") == 1


@pytest.mark.parametrize("value", ["[1,2]", "[]", '"quoted"', "{}", "a,b", "-5", "scan", " x "])
def test_values_that_resemble_syntax_are_stored_exactly(shared_cluster: Cluster,
                                                        value: str) -> None:
    shared_cluster.run_command("put", "syntax", value)
    assert shared_cluster.run_command("get", "syntax").stdout == value + "\n"


@pytest.mark.parametrize("arguments, expected_text", [
    (["put", "k" * 1025, "value"], "1024"),
    (["get", ""], "1024"),
    (["scan", "--since", "06:00"], "route"),
    (["scan", "--route", "R1", "--since", "06:00", "--time-zone", "Mars"], "Mars"),
    (["scan", "--seeds", "no-port"], "no-port"),
    (["import", "missing.csv"], "missing.csv"),
    (["import", "-", "--route-column", "route"], "--time-column"),
])
def test_bad_input_is_a_usage_error(shared_cluster: Cluster, arguments: list[str],
                                    expected_text: str) -> None:
    result = shared_cluster.run_command(*arguments, check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_text in result.stderr


def test_scan_options_across_buckets(shared_cluster: Cluster) -> None:
    records = make_records("scan/", 3000)
    import_records(shared_cluster, records)
    low, high = records[100]["key"], records[2900]["key"]
    assert scan_records(shared_cluster, "--prefix", "scan/") == records
    assert scan_records(shared_cluster, "--from", low, "--to", high) == records[100:2900]
    assert scan_records(shared_cluster, "--from", high, "--to", low) == []
    assert scan_records(shared_cluster, "--to", high, "--reverse",
                        "--limit", 1500) == records[1400:2900][::-1]

    shared_cluster.run_command("erase-range", "--from", low, "--to", high)
    result = shared_cluster.run_command("scan", "--prefix", "scan/", "--count", "--stats")
    stats = json.loads(result.stderr.splitlines()[-1])
    assert (result.stdout, stats["records"]) == ("200\n", 200)
    assert set(stats) == {"records", "buckets", "groups", "forwards", "iams", "wire_bytes",
                          "elapsed_ms", "phases_ms", "requests", "retries", "hedges",
                          "refused_hedges", "slowest_node", "slowest_node_ms"}
    assert abs(sum(stats["phases_ms"].values()) - stats["elapsed_ms"]) < 0.01


def test_binary_and_largest_records_round_trip(shared_cluster: Cluster) -> None:
    records = [{"key": "binary/".ljust(1024, "k"), "value": "\x01" * 2**20},
               {"key_base64": base64.b64encode(b"binary/\xff\x00").decode(),
                "value_base64": base64.b64encode(bytes(range(256))).decode()}]
    import_records(shared_cluster, records)
    assert scan_records(shared_cluster, "--prefix", "binary/") == records


def test_spreadsheet_is_queried_by_route_and_local_time(shared_cluster: Cluster,
                                                        tmp_path: Path) -> None:
    path = tmp_path / "Scans.CSV"
    path.write_text("Depot Köln\r\nRoute;Scanned at;Parcel\r\nR17;08.01.2027 05:59;P1\r\n"
                    "R17;08.01.2027 06:00;P2\r\nR170;08.01.2027 07:00;P3\r\n"
                    "R17;08.01.2027 09:00;P4\r\n", encoding="utf-16")
    for _ in range(2):
        result = shared_cluster.run_command(
            "import", path, "--route-column", "route", "--time-column", "scanned_at",
            "--time-zone", "Europe/Berlin", "--time-format", "dmy", "--encoding", "utf-16")
        assert result.stdout == "Imported 4 records\n"
    result = shared_cluster.run_command(
        "scan", "--route", "R17", "--since", "2027-01-08 06:00", "--until", "2027-01-08 09:00",
        "--time-zone", "Europe/Berlin", "--format", "csv")
    (row,) = csv.DictReader(io.StringIO(result.stdout))
    assert row["key"].startswith("R17/2027-01-08T05:00:00.000000Z/")
    assert json.loads(row["value"])["Parcel"] == "P2"
    assert "from 2027-01-08T06:00:00+01:00" in result.stderr
    result = shared_cluster.run_command("scan", "--route", "R170", "--time-zone", "Europe/Berlin",
                                        "--format", "csv", "--columns", "time,Scanned at,Parcel")
    assert result.stdout == (
        "time,Scanned at,Parcel\n2027-01-08T07:00:00.000000+01:00,08.01.2027 07:00,P3\n")


def test_invalid_line_stops_the_import_after_the_earlier_lines(shared_cluster: Cluster) -> None:
    records = make_records("invalid/", 5000)
    text = format_json_lines(records[:4000]) + "{\n" + format_json_lines(records[4000:])
    result = shared_cluster.run_command("import", "-", input_text=text, check=False)
    assert result.returncode == 2 and "line 4001" in result.stderr
    assert scan_records(shared_cluster, "--prefix", "invalid/") == records[:4000]
    shared_cluster.run_command("import", "-", "--skip-invalid", input_text=text)
    assert scan_records(shared_cluster, "--prefix", "invalid/") == records


def test_skip_invalid_does_not_skip_a_wrong_cluster(shared_cluster: Cluster) -> None:
    result = shared_cluster.run_command(
        "import", "-", "--skip-invalid", "--cluster-id", "1" * 16,
        input_text=format_json_lines(make_records("foreign/", 3)), check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert "1" * 16 in result.stderr and "skipped" not in result.stderr


def test_import_overwrites_only_on_request(shared_cluster: Cluster) -> None:
    records = make_records("conflict/", 3)
    shared_cluster.run_command("put", records[1]["key"], "old")
    text = format_json_lines(records)
    result = shared_cluster.run_command("import", "-", input_text=text, check=False)
    assert result.returncode == 1 and "line 2" in result.stderr
    assert scan_records(shared_cluster, "--prefix", "conflict/") == [
        records[0], {**records[1], "value": "old"}, records[2]]
    shared_cluster.run_command("import", "-", "--overwrite", input_text=text)
    assert scan_records(shared_cluster, "--prefix", "conflict/") == records


def test_last_value_of_a_key_wins_across_import_batches(shared_cluster: Cluster) -> None:
    records = [{"key": f"repeated/{index % 7000:04}", "value": str(index)}
               for index in range(70_000)]
    shared_cluster.run_command("import", "-", "--overwrite", input_text=format_json_lines(records))
    assert scan_records(shared_cluster, "--prefix", "repeated/") == records[-7000:]


def test_import_with_broadcast_addressing_outlasts_an_outage(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(init_options=["--addressing", "broadcast"])
    records = make_records("outage/", 100_000, value_bytes=10)
    with subprocess.Popen(cluster.make_client_command(["import", "-", "--timeout", "1s"]),
                          stdin=subprocess.PIPE, text=True) as importer:
        assert importer.stdin
        importer.stdin.write(format_json_lines(records))
        importer.stdin.flush()
        wait_until(lambda: scan_records(cluster, "--limit", 1), "the import has stored a record")
        for node in cluster.nodes:
            node.kill()
        importer.stdin.close()
        with pytest.raises(subprocess.TimeoutExpired):
            importer.wait(timeout=5)
        for node in cluster.nodes:
            node.start()
    assert importer.returncode == 0
    assert scan_records(cluster, "--timeout", "60s") == records


def test_lost_quorum_is_an_error_without_output(cluster: Cluster) -> None:
    cluster.run_command("put", "key", "value")
    for node in cluster.find_replicas("key")[:2]:
        node.kill()
    for arguments in (["scan", "--format", "csv"], ["scan", "--count"], ["get", "key"],
                      ["put", "key", "other"]):
        result = cluster.run_command(*arguments, "--timeout", "2s", check=False)
        assert (result.returncode, result.stdout) == (3, ""), result.stderr


def scan_across_an_outage(cluster: Cluster, kept_options: list[str], range_options: list[str],
                          expected_advice: str) -> list[dict[str, str]]:
    """Returns the records of a streamed scan that fails, and of the one that its error advises."""
    command = [str(cluster.binary_path), "scan", "--format", "jsonl", "--seeds", cluster.seeds,
               *kept_options]
    with subprocess.Popen([*command, *range_options], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True) as scan:
        assert scan.stdout and scan.stderr
        lines = [scan.stdout.readline()]  # The scan now blocks on the full pipe.
        for node in cluster.nodes:
            node.kill()
        lines += scan.stdout.readlines()
        advice = re.search(f"{expected_advice} range options with (.*)", scan.stderr.read())
    assert scan.returncode == 3 and advice
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_healthy()
    lines += subprocess.check_output(f"{shlex.join(command)} {advice[1]}", shell=True,
                                     text=True).splitlines()
    return [json.loads(line) for line in lines]


@pytest.mark.parametrize("options", [[], ["--reverse", "--limit", "1990"]])
def test_streamed_scan_names_the_options_that_resume_it(cluster: Cluster,
                                                        options: list[str]) -> None:
    records = make_records("large/\0'" if options else "large/", 2000, value_bytes=100_000)
    import_records(cluster, [{"key": "a", "value": ""}, *records, {"key": "z", "value": ""}])
    assert scan_across_an_outage(cluster, [], ["--prefix", "large/", *options],
                                 "replace the") == (records[:9:-1] if options else records)


def test_streamed_scan_of_several_routes_resumes_with_its_times(cluster: Cluster) -> None:
    records = make_records("A/2027-01-08T06:00:00.000000Z/", 2000, value_bytes=100_000)
    later_records = [{"key": f"{route}/2027-01-08T{hour}:00:00.000000Z/P1", "value": ""}
                     for route, hour in [("A", "09"), ("B", "06"), ("C", "05"), ("C", "06")]]
    import_records(cluster, records + later_records)
    times = ["--since", "2027-01-08 07:00", "--until", "10:00", "--time-zone", "Europe/Oslo"]
    assert scan_across_an_outage(cluster, ["--route", "A", "--route", "C"], times,
                                 "keep the routes and replace the other") == [
        *records, later_records[-1]]


@pytest.mark.parametrize("zone, expected_text", [
    ("JST-9", "06:00:00+09:00"), (":Europe/Oslo", "06:00:00+01:00"), ("UTC0", "06:00:00+00:00"),
    ("Europe/Olso", '"Europe/Olso" in the environment variable TZ'),
    ("CET-1CEST,M3.5.0,M10.5.0/3", "environment variable TZ")])
def test_local_zone_never_falls_back_to_utc(shared_cluster, monkeypatch, zone, expected_text):
    monkeypatch.setenv("TZ", zone)
    result = shared_cluster.run_command("scan", "--route", "R1", "--since", "2027-01-08 06:00",
                                        check=False)
    assert expected_text in result.stderr
    assert get_exit_status(shared_cluster, "scan", "--route", "R1") == 0
