"""Queries by route and time must not reach the records of another route, or keys without a time."""

import pytest

from known_bugs import known_bug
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


def test_erasure_by_time_refuses_a_key_without_a_time(shared_cluster):
    for key in "C/1042", f"C/{TIME}/P1":
        shared_cluster.run_command("put", key, "value")
    result = shared_cluster.run_command("erase-range", "--route", "C", "--until", "2028-01-01",
                                        check=False)
    assert result.returncode == 2 and '"C/1042" has no time' in result.stderr
    assert shared_cluster.run_command("scan", "--route", "C", "--count").stdout == "2\n"


def test_scan_by_time_omits_a_key_without_a_time(shared_cluster):
    shared_cluster.run_command("put", "D/1042", "value")
    result = shared_cluster.run_command("scan", "--route", "D", "--until", "2020-01-01", "--count")
    with known_bug("untimed-keys-in-time-queries"):
        assert result.stdout == "0\n"
