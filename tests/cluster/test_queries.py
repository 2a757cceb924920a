"""Conditions, columns and groups through the command line, HTTP and Python."""

import asyncio
import csv
import io
import json
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path
from urllib.parse import parse_qsl

import pytest

from arrow_reader import read_arrow_stream
from record_files import import_records
from test_http import send_request
from test_resource_limits import measure_peak_resident_bytes

START = datetime(2027, 1, 8, 6, tzinfo=timezone.utc)
WHERE = ["event=damaged,lost", "grams>=1000"]


def make_row(index):
    row = {"route": f"R{17 + index % 2}", "time": START + timedelta(seconds=index),
           "id": f"P{index}", "event": ["loaded", "damaged", "lost"][index % 3],
           "grams": index * 7 % 2000, "depot": ["Oslo", "Köln", "a,b", "Oslo", None][index % 5]}
    # A member and a type that the first batches lack.
    return {**row, "length": 1.5 if index == 11_999 else 2, "held": index == 11_997 or None}


ROWS = sorted(map(make_row, range(12_000)), key=lambda row: (row["route"], row["time"]))
MATCHES = [row for row in ROWS if row["event"] != "loaded" and row["grams"] >= 1000]


def format_cells(row):
    return {**row, "time": row["time"].isoformat(timespec="microseconds")}


def count_groups(rows):
    counts = Counter((row["depot"], row["time"].replace(minute=row["time"].minute // 15 * 15,
                                                        second=0)) for row in rows)
    return [{"depot": depot, "time": time, "count": counts[depot, time]}
            for depot, time in sorted(counts, key=lambda group: (not group[0], group))]


@pytest.fixture(scope="module")
def parcels(shared_cluster):
    import_records(shared_cluster, [
        {"key": f"{row['route']}/{row['time']:%FT%T.%f}Z/{row['id']}",
         "value": json.dumps({name: cell for name, cell in list(row.items())[3:]
                              if cell is not None})}
        for row in ROWS])
    return shared_cluster


def run_scan(cluster, *options, where=(), **keywords):
    return cluster.run_command("scan", "--route", "R17", "--route", "R18", "--time-zone", "UTC",
                               *options, *(f"--where={text}" for text in where), **keywords)


def request_scan(cluster, where=(), **parameters):
    return send_request(cluster.nodes[0], "GET", "/v1/records", [
        ("route", "R17"), ("route", "R18"), *parameters.items(),
        *(("where", text) for text in where)])


def list_objects(response):
    return [dict(zip(response["columns"], row)) for row in response["rows"]]


def test_command_line_filters_selects_and_groups(parcels):
    lines = run_scan(parcels, "--format", "jsonl", "--limit", 50, where=WHERE).stdout.splitlines()
    assert [json.loads(line)["key"].split("/")[2] for line in lines] == [
        row["id"] for row in MATCHES[:50]]
    assert run_scan(parcels, "--count", where=WHERE).stdout == f"{len(MATCHES)}\n"
    lines = run_scan(parcels, "--format", "jsonl", "--columns", "all").stdout.splitlines()
    assert [{"depot": None, "held": None, **json.loads(line)} for line in lines] == list(
        map(format_cells, ROWS))
    text = run_scan(parcels, "--group-by", "depot", "--interval", "15m", "--format", "csv").stdout
    assert list(csv.reader(io.StringIO(text))) == [["depot", "time", "count"]] + [
        [group["depot"] or "", format_cells(group)["time"], str(group["count"])]
        for group in count_groups(ROWS)]
    assert run_scan(parcels, "--group-by", "depot", where=["time<2027-01-08 06:00:05"]).stdout == (
        "depot  count\nKöln   1\nOslo   2\na,b    1\n       1\n")


@pytest.mark.parametrize("options, message", [
    (["--columns", "id,Depot"], 'no record has the column "Depot"; the first records have route'),
    (["--group-by", "event,Depot"], 'no record has the column "Depot"'),
    (["--group-by", "route,Depot"], 'no record has the column "Depot"'),
    (["--columns", "id,,time"], "is empty"),
    (["--columns", "all", "--group-by", "depot"], "cannot be combined"),
    (["--count", "--interval", "1h"], "cannot be combined"),
    (["--interval", "0s"], "interval must be"),
    (["--interval", "1y"], "months and years have none"),
    (["--where", "grams"], "is not a column, one of"),
    (["--where", "time>06:00"], "the condition on time"),
])
def test_command_line_refuses_an_invalid_query(parcels, options, message):
    result = run_scan(parcels, *options, check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr


def test_column_that_the_matches_lack_is_only_reported(parcels):
    result = run_scan(parcels, "--columns", "id,held", "--format", "csv", where=["id=P1"])
    assert result.stdout == "id,held\nP1,\n"
    assert 'No matching record has the column "held"' in result.stderr


def test_condition_on_an_absent_column_is_reported(parcels):
    result = run_scan(parcels, "--count", where=["event=lost", "Depot=Oslo"])
    assert result.stdout == "0\n" and result.stderr.count("\n") == 1
    assert 'lack the column "Depot"; they have route, time, id, event' in result.stderr
    assert run_scan(parcels, "--count", where=["depot=Bergen"]).stderr == ""
    parcels.run_command("put", "text-time", '{"time": "08/01/2027"}')
    assert "no time in ISO 8601" in parcels.run_command(
        "scan", "--prefix", "text-time", "--where", "time>2027-01-01").stderr


def test_key_part_that_no_record_has_is_an_error(shared_cluster):
    import_records(shared_cluster, [{"key": "plain/42", "value": '{"ID": "42", "name": "Ann"}'}])
    result = shared_cluster.run_command("scan", "--prefix", "plain/", "--columns", "id,name",
                                        check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert 'the column "id"; the first records have key, ID, name, value' in result.stderr


def test_streamed_result_keeps_a_late_member_and_refuses_an_unknown_one(cluster):
    text = "x" * 10**6
    import_records(cluster, [{"key": f"k{index:02}", "value": json.dumps({"text": text})}
                             for index in range(79)] + [{"key": "k79", "value": '{"late": 1}'}])

    def scan_columns(columns):
        result = cluster.run_command("scan", "--format", "csv", "--columns", columns, check=False)
        lines = result.stdout.splitlines()
        assert len(lines) == 81
        return result.returncode, lines[0], lines[-1]

    assert scan_columns("all") == (0, "key,text,value", 'k79,,"{""late"": 1}"')
    assert scan_columns("text,late") == (0, "text,late", ",1")
    assert scan_columns("text,typo") == (2, "text,typo", ",")


def test_export_of_all_columns_gives_back_the_imported_file(shared_cluster):
    text = ("route,time,id,zip,note\nF1,2027-01-08T07:00:00.000000+01:00,P1,0042,\"a,b\"\n"
            "F1,2027-01-08T07:00:00.250000+01:00,P2,1.50,\n")
    shared_cluster.run_command("import", "-", "--format", "csv", "--route-column", "route",
                               "--time-column", "time", "--id-column", "id", input_text=text)
    assert shared_cluster.run_command("scan", "--route", "F1", "--format", "csv", "--columns",
                                      "all", "--time-zone", "Europe/Oslo").stdout == text


def test_export_of_all_columns_keeps_the_type_of_a_numeric_id(shared_cluster):
    def import_and_export(line):
        shared_cluster.run_command("import", "-", "--route-column", "route", "--time-column",
                                   "time", "--id-column", "id", "--overwrite", input_text=line)
        return shared_cluster.run_command("scan", "--route", "N1", "--format", "jsonl",
                                          "--columns", "all").stdout

    exported = import_and_export('{"route":"N1","time":"2027-01-08T06:00:00Z","id":42}\n')
    assert json.loads(exported)["value.id"] == 42
    assert import_and_export(exported) == exported


def test_http_filters_selects_and_groups(parcels):
    assert list_objects(request_scan(parcels, columns="all")[1]) == list(map(format_cells, ROWS))
    assert request_scan(parcels, WHERE, count="true")[1]["count"] == len(MATCHES)
    assert list_objects(request_scan(parcels, WHERE, group_by="depot", interval="15m")[1]) == list(
        map(format_cells, count_groups(MATCHES)))
    assert request_scan(parcels, group_by="held", format="csv") == (
        200, "held,count\ntrue,1\n,11999\n")
    assert request_scan(parcels, ["event=none"], group_by="depot")[1]["rows"] == []
    for parameters in {"cells": "json"}, {"interval": "1"}, {"where": ["a<1,2"]}:
        assert request_scan(parcels, **parameters)[0] == 400


def test_http_refuses_groups_that_exceed_its_timeout_or_memory(start_cluster):
    cluster = start_cluster(http=True, server_options=["--memory-limit", "256MiB"])
    import_records(cluster, [{"key": f"{index:06}", "value": "1"} for index in range(300_000)])

    def request_groups(end, **parameters):
        return send_request(cluster.nodes[0], "GET", "/v1/records",
                            {"group_by": "key", "to": end, **parameters})

    # The timeout expires at the caller, or rarely first in the replica's queue.
    status, body = request_groups("3", timeout="1ms")
    assert {503: "the read is incomplete after 1ms",
            429: "the read waited at the node for its whole timeout"}[status] in body["message"]
    status, body = request_groups("3")
    assert status == 400 and "the memory that this node has" in body["message"]
    # Together these exceed the budget, so some wait for it.
    with ThreadPoolExecutor(6) as executor:
        for status, body in executor.map(request_groups, ["1"] * 6):
            assert (status, body["count"]) == (200, 100_000)


def test_http_refuses_wide_groups_within_its_memory_limit(start_cluster):
    cluster = start_cluster(http=True, server_options=["--memory-limit", "256MiB"])
    import_records(cluster, [{"key": f"{index:06}", "value": f'{{"m0":{index}}}'}
                             for index in range(50_000)])
    node = cluster.nodes[0]
    status, body = send_request(node, "GET", "/v1/records",
                                {"group_by": ",".join(f"m{index}" for index in range(1000))})
    assert status == 400 and "the memory that this node has" in body["message"]
    assert measure_peak_resident_bytes(node) < 256 << 20


def test_http_pages_keep_their_conditions(parcels):
    _, page = request_scan(parcels, WHERE, columns="id,grams", limit=1500)
    rows = page["rows"]
    while "next" in page:
        _, page = send_request(parcels.nodes[1], "GET", "/v1/records", parse_qsl(page["next"]))
        rows += page["rows"]
    assert rows == [[row["id"], row["grams"]] for row in MATCHES]


def test_python_query_is_an_arrow_stream(parcels, rpstore):
    with rpstore.Client(parcels.seeds) as client:
        table = client.query(["R17", "R18"], time_zone="Europe/Oslo")
        client.put(b"binary/\xff", "text")
        binary_table = client.query(prefix="binary/")
        empty_table = client.query("R99", columns=["time", "depot"])
    assert len(table) == len(ROWS) and table.to_pylist() == ROWS
    assert table.to_pydict()["time"][0].hour == 7
    table.__arrow_c_stream__()  # Never consumed.
    capsule = table.__arrow_c_stream__()
    del table
    assert read_arrow_stream(capsule) == (
        {"route": "u", "time": "tsu:Europe/Oslo", "id": "u", "event": "u", "grams": "l",
         "depot": "u", "length": "g", "held": "b"}, ROWS)
    assert read_arrow_stream(binary_table.__arrow_c_stream__()) == (
        {"key": "z", "value": "u"}, [{"key": b"binary/\xff", "value": "text"}])
    assert read_arrow_stream(empty_table.__arrow_c_stream__()) == (
        {"time": "tsu:UTC", "depot": "u"}, [])


def test_python_filters_and_groups(parcels, rpstore):
    routes = rpstore.RouteInterval("R17", "R19")
    conditions = [rpstore.Condition("event", "=", ["damaged", "lost"]),
                  rpstore.Condition("grams", ">=", 1000), rpstore.Condition("time", ">=", START)]
    with rpstore.Client(parcels.seeds) as client:
        for records in (client.scan_routes(routes, where=WHERE),
                        client.scan_stream(prefix="R1", where=conditions)):
            assert [rpstore.decode_key(key).record_id for key, _ in records] == [
                row["id"] for row in MATCHES]
        table = client.query(routes, where=rpstore.Condition("held", "=", True), columns="id")
        assert table.to_pydict() == {"id": ["P11997"]}
        table = client.query(routes, group_by="depot", interval=timedelta(minutes=15))
        assert table.to_pylist() == count_groups(ROWS)
        for arguments in ({"where": "grams"}, {"where": rpstore.Condition("a", "~", 1)},
                          {"where": rpstore.Condition("a", "<", float("nan"))}, {"prefix": "R"},
                          {"interval": timedelta(0)}, {"time_zone": "../UTC"},
                          {"columns": "id", "group_by": "depot"}, {"columns": ["\ud800"]}):
            with pytest.raises(rpstore.InvalidArgumentError):
                client.query("R17", **arguments)


def test_column_stays_text_if_its_strings_are_grouped_with_equal_numbers(parcels, rpstore):
    cells = [(1, "7"), ("1", 7), (1.0, 7), (10, 7), (2, 7)]
    with rpstore.Client(parcels.seeds) as client:
        for index, (first, second) in enumerate(cells):
            client.put(f"mixed/{index}", json.dumps({"first": first, "second": second}))
        try:
            table = client.query(prefix="mixed/", group_by=["first", "second"])
        finally:
            client.erase_range("mixed/", "mixed0")
    assert table.to_pydict() == {"first": ["1", "1.0", "10", "2"], "second": ["7"] * 4,
                                 "count": [2, 1, 1, 1]}


def test_python_asyncio_runs_queries_concurrently(parcels, rpstore):
    async def run_queries():
        async with rpstore.AsyncClient(parcels.seeds) as client:
            with pytest.raises(rpstore.InvalidArgumentError, match="is repeated"):
                await client.query("R17", columns=["id", "id"])
            cancelled = asyncio.create_task(client.query(prefix="R1"))
            await asyncio.sleep(0)
            cancelled.cancel()
            records = [record async for record in client.scan_stream(prefix="R1", where=WHERE)]
            return records, await asyncio.gather(
                client.query(prefix="R1", where=WHERE, group_by="depot",
                             interval=timedelta(minutes=15)),
                *(client.query(["R17", "R18"]) for _ in range(8)))

    records, (groups, *tables) = asyncio.run(run_queries())
    assert len(records) == len(MATCHES) and groups.to_pylist() == count_groups(MATCHES)
    assert all(table.to_pylist() == ROWS for table in tables)


def test_recipes_of_the_manual_work(parcels, rpstore):
    page_path = Path(__file__).parents[2] / "docs/guide/queries.md"
    page = page_path.read_text().partition("## Recipes")[2]
    recipes = {"rpstore": rpstore}
    exec("".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL)), recipes)
    with rpstore.Client(parcels.seeds) as client:
        for index, route in enumerate(["T1", "T1-B", "T1", "T2"]):
            recipes["store_scan"](client, route, START + timedelta(index), f"P{index % 2}", route)
        for key in "T1", "T1/note", "T3/note":
            client.put(key, "no time")
        assert [value for _, value in recipes["find_parcel"](client, "P1")] == [b"T1-B", b"T2"]
        latest = recipes["list_latest_scans"](client, "T", "U")
        assert [rpstore.decode_key(key)[:2] for key, _ in latest] == [
            ("T2", START + timedelta(3)), ("T1", START + timedelta(2)),
            ("T1-B", START + timedelta(1))]
