"""Lists and intervals of routes in every interface, and the pages of an HTTP scan."""

import asyncio
import base64
import csv
import io
import json
import urllib.request
from datetime import datetime, timedelta, timezone
from urllib.parse import parse_qsl, urlencode, urljoin

import pytest

from record_files import import_records, scan_records
from test_http import send_request

# The keys of several of these sort in another order than their names.
ROUTES = ["R16", "R17", "R17 A", "R17,x", "R17-B", "R17-B.1", "R17.2", "R170", "R18",
          "R18-A", "R19"]
HOURS = range(24)
SINCE = datetime(2027, 1, 8, 6, tzinfo=timezone.utc)
UNTIL = datetime(2027, 1, 8, 9, tzinfo=timezone.utc)
# A list, or the bounds of an interval, and the routes that it selects.
SELECTIONS = [
    (["R18", "R17,x", "R17", "R18", "R99"], ["R17", "R17,x", "R18"]),
    (("R17", "R19"), ROUTES[1:-1]),
    (("R17-B", "R18"), ["R17-B", "R17-B.1", "R17.2", "R170"]),
    (("R17", "R17-B.1"), ["R17", "R17 A", "R17,x", "R17-B"]),
]


def list_keys(routes, hours=HOURS, prefix=""):
    return sorted(f"{prefix}{route}/2027-01-08T{hour:02}:00:00.000000Z/P{index}"
                  for route in routes for hour in hours for index in range(5))


def list_all_keys(routes, prefix=""):
    return sorted(list_keys(routes, prefix=prefix) + [f"{prefix}{route}/note" for route in routes])


def store_routes(cluster, prefix=""):
    """Returns the keys, including some without a time and some without a route."""
    keys = sorted(list_all_keys(ROUTES, prefix) + [prefix + route for route in ROUTES])
    import_records(cluster, [{"key": key, "value": key * 10} for key in keys])
    return keys


def make_parameters(selection, prefix=""):
    is_list = isinstance(selection, list)
    names = ["route"] * len(selection) if is_list else ["from_route", "to_route"]
    return [(name, prefix + route) for name, route in zip(names, selection)]


def make_options(selection, prefix=""):
    return [f"--{name.replace('_', '-')}={route}"
            for name, route in make_parameters(selection, prefix)]


def scan_keys(cluster, *options):
    return [record["key"] for record in scan_records(cluster, *options)]


def read_pages(cluster, parameters):
    """Returns the records of each page, following `next`."""
    pages = []
    query = urlencode(parameters)
    while query is not None:
        url = f"http://{cluster.nodes[len(pages) % 3].http_address}/v1/records?{query}"
        with urllib.request.urlopen(url) as response:
            page = json.load(response)
        pages.append(page["records"])
        query = page.get("next")
    return pages


@pytest.fixture(scope="module")
def filled_cluster(shared_cluster):
    store_routes(shared_cluster)
    return shared_cluster


@pytest.mark.parametrize("selection, routes", SELECTIONS)
def test_command_line_scans_exactly_the_routes(filled_cluster, selection, routes):
    options = make_options(selection)
    assert scan_keys(filled_cluster, *options) == list_all_keys(routes)
    assert scan_keys(filled_cluster, *options, "--since", SINCE, "--until", UNTIL, "--reverse",
                     "--limit", 40) == list_keys(routes, range(6, 9))[::-1][:40]


@pytest.mark.parametrize("selection, routes", SELECTIONS)
@pytest.mark.parametrize("reverse", [False, True])
def test_http_pages_hold_each_record_once(filled_cluster, selection, routes, reverse):
    pages = read_pages(filled_cluster, make_parameters(selection) + [
        ("since", "2027-01-08 07:00"), ("until", "10:00"), ("time_zone", "Europe/Oslo"),
        ("limit", 7), ("reverse", reverse)])
    assert [record["key"] for page in pages for record in page] == sorted(
        list_keys(routes, range(6, 9)), reverse=reverse)
    assert {len(page) for page in pages[:-1]} == {7}


@pytest.mark.parametrize("selection, routes", SELECTIONS)
def test_python_scans_exactly_the_routes(rpstore, filled_cluster, selection, routes):
    if isinstance(selection, tuple):
        selection = rpstore.RouteInterval(*selection)
    expected = [(key.encode(), key.encode() * 10) for key in list_keys(routes, range(6, 9))]
    with rpstore.Client(filled_cluster.seeds) as client:
        assert [key.decode() for key, _ in client.scan_routes(selection)] == list_keys(routes)
        assert client.scan_routes(selection, SINCE, UNTIL, limit=20,
                                  reverse=True) == expected[:-21:-1]
        assert list(client.scan_routes_stream(selection, SINCE, UNTIL)) == expected

    async def scan_routes():
        async with rpstore.AsyncClient(filled_cluster.seeds) as client:
            return (await client.scan_routes(selection, SINCE, UNTIL),
                    [record async for record in client.scan_routes_stream(selection, SINCE, UNTIL)])

    assert asyncio.run(scan_routes()) == (expected, expected)


def test_python_takes_no_string_or_empty_list_for_other_routes(rpstore, filled_cluster):
    with rpstore.Client(filled_cluster.seeds) as client:
        assert client.scan_routes([]) == []
        with pytest.raises(TypeError, match="single string"):
            client.scan_routes("R17")
        with pytest.raises(rpstore.InvalidArgumentError, match="R10 precedes R9"):
            client.scan_routes(rpstore.RouteInterval("R9", "R10"))


@pytest.mark.parametrize("index", range(len(SELECTIONS)))
@pytest.mark.parametrize("has_times", [False, True])
def test_erase_range_erases_exactly_the_routes(shared_cluster, index, has_times):
    selection, routes = SELECTIONS[index]
    prefix = f"erase{index}{has_times:d}"
    keys = store_routes(shared_cluster, prefix)
    erased_keys = (list_keys(routes, range(6, 9), prefix) if has_times
                   else list_all_keys(routes, prefix))
    times = ["--since", SINCE, "--until", UNTIL] if has_times else []
    result = shared_cluster.run_command("erase-range", *make_options(selection, prefix), *times)
    assert result.stdout.startswith(f"Erased {len(erased_keys)} records")
    assert scan_keys(shared_cluster, "--prefix", prefix) == sorted(set(keys) - set(erased_keys))


def test_erase_range_skips_listed_routes_outside_its_key_bounds(shared_cluster):
    keys = store_routes(shared_cluster, "bounded")
    shared_cluster.run_command("erase-range", *make_options(["R16", "R17", "R19"], "bounded"),
                               "--from", "boundedR17/", "--to", "boundedR18")
    assert scan_keys(shared_cluster, "--prefix", "bounded") == sorted(
        set(keys) - set(list_all_keys(["R17"], "bounded")))


@pytest.mark.parametrize("options", [
    ["--route", "R17", "--since", "2027-01-08 06:00-09:00"],
    ["--from-route", "R17"],
    ["--from-route", "R9", "--to-route", "R10"],
    ["--route", "R17", "--from-route", "R1", "--to-route", "R2"],
    ["--route", "R17", "--route", ""],
    ["--route", "R17", "R18"],
    ["--route", "R17", "--since", "8 Jan 0630", "--until", "2027-01-08 09:00"],
    ["--route", "R17", "--since", "2027-01-08 06:30", "--until", "8 Jan 2100"],
])
def test_erase_range_refuses_a_doubtful_selection(filled_cluster, options):
    assert filled_cluster.run_command("erase-range", *options, check=False).returncode == 2
    assert scan_keys(filled_cluster, "--route", "R17") == list_all_keys(["R17"])


@pytest.mark.parametrize("reverse", [False, True])
def test_http_pages_continue_after_any_bytes(shared_cluster, reverse):
    keys = [b"page/" + suffix for suffix in
            (b"\0", b"\0\0", b" ", b"#", b"%00", b"&", b"+", b"\xff", b"\xff" * 1019)]
    import_records(shared_cluster,
                   [{"key_base64": base64.b64encode(key).decode(), "value": ""} for key in keys])
    pages = read_pages(shared_cluster, {"prefix": "page/", "limit": 1, "reverse": reverse})
    assert pages.pop() == []
    assert [record["key"].encode() if "key" in record else base64.b64decode(record["key_base64"])
            for [record] in pages] == sorted(keys, reverse=reverse)


def test_next_page_keeps_the_time_that_a_relative_bound_resolved_to(shared_cluster):
    now = datetime.now(timezone.utc)
    shared_cluster.run_command("put", f"recent/{now:%Y-%m-%dT%H:%M:%S.%fZ}/P1", "value")
    _, page = send_request(shared_cluster.nodes[0], "GET", "/v1/records",
                           {"route": "recent", "since": "2h ago", "limit": 1, "reverse": True})
    since = datetime.fromisoformat(dict(parse_qsl(page["next"]))["since"])
    assert abs(since - (now - timedelta(hours=2))) < timedelta(minutes=10)


def test_csv_page_links_to_the_next_one(filled_cluster):
    url = (f"http://{filled_cluster.nodes[0].http_address}/v1/records"
           "?route=R18&route_base64=UjE3&format=csv&limit=100&reverse=true")
    keys = []
    while url:
        with urllib.request.urlopen(url) as response:
            keys += [row["key"] for row in csv.DictReader(io.TextIOWrapper(response))]
            link = response.headers["Link"]
        url = link and urljoin(url, link.removeprefix("<").removesuffix('>; rel="next"'))
    assert keys == list_all_keys(["R17", "R18"])[::-1]


def test_later_page_may_lack_a_selected_column(shared_cluster):
    import_records(shared_cluster, [{"key": "sparse/1", "value": '{"note": "fragile"}'},
                                    {"key": "sparse/2", "value": '{"depot": "Oslo"}'}])
    parameters = {"prefix": "sparse/", "columns": "key,note", "limit": 1}
    _, first = send_request(shared_cluster.nodes[0], "GET", "/v1/records", parameters)
    status, second = send_request(shared_cluster.nodes[0], "GET", "/v1/records",
                                  parse_qsl(first["next"]))
    assert (status, second.get("rows")) == (200, [["sparse/2", None]])


def test_only_a_scan_accepts_several_routes(filled_cluster):
    status, result = send_request(filled_cluster.nodes[0], "DELETE", "/v1/record", [
        ("route", "R17"), ("route", "R18"), ("time", SINCE), ("id", "P1")])
    assert status == 400 and "repeated" in result["message"]
