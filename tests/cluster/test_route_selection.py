"""Queries by route and time must not reach the records of another route, or keys without a time."""

import asyncio
import json
from datetime import datetime, timezone

import pytest

from test_http import send_request

TIME = "2027-01-08T06:00:00.000000Z"


@pytest.mark.parametrize("route, other_route", [("A", "A\u00a0"), ("B", "\ufeffB")])
def test_route_with_an_invisible_character_selects_no_other_route(shared_cluster, route,
                                                                  other_route):
    for name in route, other_route:
        shared_cluster.run_command("put", f"{name}/{TIME}/P1", "value")
    result = shared_cluster.run_command("erase-range", "--route", other_route, check=False)
    assert result.returncode == 2 and "zero-width space" in result.stderr
    node = shared_cluster.nodes[0]
    assert send_request(node, "GET", "/v1/records", {"route": other_route})[0] == 400
    assert send_request(node, "DELETE", "/v1/record",
                        {"route": other_route, "time": TIME, "id": "P1"})[0] == 400

    shared_cluster.run_command("erase-range", "--prefix", f"{other_route}/")
    assert shared_cluster.run_command("scan", "--route", f" {route} ", "--count").stdout == "1\n"


def store_mixed_route(cluster, route):
    """Returns the keys with a time and those without, which precede, follow and separate them."""
    timed_keys = [f"{route}/2027-01-0{day}T06:00:00.000000Z/P1" for day in (1, 3, 5)]
    untimed_keys = [f"{route}/{name}" for name in
                    ("1042", "2027-01-02T06:00:00Z/P1", "2027-01-04", "3rd", "description")]
    for key in timed_keys + untimed_keys:
        cluster.run_command("put", key, "value")
    return timed_keys, untimed_keys


def scan_keys(cluster, *options):
    output = cluster.run_command("scan", *options, "--format", "jsonl").stdout
    return [json.loads(line)["key"] for line in output.splitlines()]


def test_erasure_by_time_keeps_the_keys_without_a_time(shared_cluster):
    timed_keys, untimed_keys = store_mixed_route(shared_cluster, "C")
    for until, output in ("2020-01-01", "Erased 0 records"), ("2027-01-05", "Erased 2 records"):
        result = shared_cluster.run_command("erase-range", "--route", "C", "--until", until,
                                            "--time-zone", "UTC")
        assert result.stdout.startswith(output)
    assert scan_keys(shared_cluster, "--route", "C") == sorted(untimed_keys + timed_keys[2:])


def test_scan_by_time_omits_a_key_without_a_time(shared_cluster):
    timed_keys, _ = store_mixed_route(shared_cluster, "D")
    result = shared_cluster.run_command("scan", "--route", "D", "--until", "2020-01-01", "--count")
    assert result.stdout == "0\n"
    assert scan_keys(shared_cluster, "--route", "D", "--since", "2027-01-01T00:00Z", "--reverse",
                     "--limit", "2") == timed_keys[:0:-1]
    assert scan_keys(shared_cluster, "--prefix", "D/", "--require-time") == timed_keys


def test_http_scan_by_time_continues_past_keys_without_a_time(shared_cluster):
    timed_keys, _ = store_mixed_route(shared_cluster, "E")

    def scan_records(**parameters):
        return send_request(shared_cluster.nodes[0], "GET", "/v1/records",
                            {"route": "E", **parameters})[1]

    assert scan_records(until="2028-01-01", count="true")["count"] == 3
    assert scan_records(require_time="true", count="true")["count"] == 3
    start = "E/"
    for key in timed_keys:
        page = scan_records(until="2028-01-01", limit=1, **{"from": start})
        assert page["records"] == [{"key": key, "value": "value"}]
        start = key + "\0"


def test_python_route_query_omits_keys_without_a_time(rpstore, shared_cluster):
    timed_keys, _ = store_mixed_route(shared_cluster, "F")
    records = [(key.encode(), b"value") for key in timed_keys]
    until = datetime(2028, 1, 1, tzinfo=timezone.utc)
    with rpstore.Client(shared_cluster.seeds) as client:
        assert client.scan_route("F", until=until) == records
        assert client.scan_route("F", limit=1, reverse=True) == records[2:]

    async def scan_route():
        async with rpstore.AsyncClient(shared_cluster.seeds) as client:
            return await client.scan_route("F", until=until, limit=2)

    assert asyncio.run(scan_route()) == records[:2]
