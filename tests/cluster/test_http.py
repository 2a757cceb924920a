"""The HTTP API, metrics and health checks."""

import base64
import json
import re
import socket
import subprocess
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlencode

import pytest

from harness import wait_until

ROOT = Path(__file__).resolve().parents[2]


def send_request(node, method, path, parameters=(), body=None, headers=()):
    connection = HTTPConnection(node.http_address, timeout=60)
    connection.request(method, f"{path}?{urlencode(parameters)}", body, dict(headers))
    with connection.getresponse() as response:
        content = response.read().decode()
    connection.close()
    is_json = response.getheader("Content-Type") == "application/json"
    return response.status, json.loads(content) if is_json else content


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.nodes[0]


def test_record_operations(node):
    key = {"key": "crud/a b+é"}
    assert send_request(node, "GET", "/v1/record", key)[0] == 404
    assert send_request(node, "POST", "/v1/record", key, "one") == (200, key)
    assert send_request(node, "POST", "/v1/record", key, "one")[0] == 200
    assert send_request(node, "POST", "/v1/record", key, "two")[0] == 409
    assert send_request(node, "PUT", "/v1/record", key, "two")[0] == 200
    assert send_request(node, "GET", "/v1/record", key) == (200, {**key, "value": "two"})
    assert send_request(node, "DELETE", "/v1/record", key)[0] == 200
    assert send_request(node, "GET", "/v1/record", key)[1]["code"] == "not_found"


def test_id_is_not_trimmed(node):
    parts = {"route": "padded", "time": "2027-01-08T06:00:00Z"}
    for record_id in "P1", "P1 ", "\tP1\n":
        assert send_request(node, "POST", "/v1/record", {**parts, "id": record_id}, record_id) == (
            200, {"key": f"padded/2027-01-08T06:00:00.000000Z/{record_id}"})


def test_unescaped_plus_in_base64_names_no_other_key(node):
    # urlencode writes a space as "+".
    status, body = send_request(node, "DELETE", "/v1/record", {"key_base64": "/wAAAAA "})
    assert status == 400 and "%2B" in body["message"]


def test_bytes_that_are_not_utf8_use_base64(node):
    key = {"key_base64": base64.b64encode(b"binary/\xff\x00").decode()}
    send_request(node, "PUT", "/v1/record", key, b"\xfe")
    assert send_request(node, "GET", "/v1/record", key)[1] == {**key, "value_base64": "/g=="}


def test_batch_scan_and_range_erasure(node):
    records = [{"key": f"batch/{index:05}", "value": "v" * 100} for index in range(3000)]
    batch = json.dumps([*records, {"key": "batch/00000", "value": "other"}])
    _, outcome = send_request(node, "POST", "/v1/records", body=batch)
    assert outcome["stored"] == 3000
    assert [(item["index"], item["code"]) for item in outcome["failures"]] == [
        (3000, "already_exists")]

    def scan_records(**parameters):
        _, result = send_request(node, "GET", "/v1/records", {"prefix": "batch/", **parameters})
        return result["records"]

    assert scan_records() == records
    assert scan_records(reverse="true", limit=2) == records[:-3:-1]
    assert scan_records(limit=2, **{"from": "batch/00001\0"}) == records[2:4]
    send_request(node, "DELETE", "/v1/records", {"from": "batch/00001", "to": "batch/02999"})
    assert scan_records() == [records[0], records[-1]]


def test_batch_of_many_mutations_keeps_their_order_and_indexes(node):
    batch = [{"operation": "put", "key": f"many/{index % 35_000}" * (index % 39_999 > 0),
              "value": index} for index in range(40_000)]
    _, outcome = send_request(node, "POST", "/v1/records", body=json.dumps(batch))
    assert [failure["index"] for failure in outcome["failures"]] == [0, 39_999]
    assert send_request(node, "GET", "/v1/record", {"key": "many/1"})[1]["value"] == "35001"


def test_batch_builds_keys_from_route_time_and_id(node):
    batch = [{"route": "B1", "time": "2027-01-08T07:00:00+01:00", "id": 7, "value": {"a": [1]}}]
    assert send_request(node, "POST", "/v1/records", body=json.dumps(batch))[1]["stored"] == 1
    query = {"route": "B1 ", "since": "2027-01-08 06:00", "until": "06:01"}
    assert send_request(node, "GET", "/v1/records", query)[1]["records"] == [
        {"key": "B1/2027-01-08T06:00:00.000000Z/7", "value": '{"a":[1]}'}]


def send_raw_request(node, text):
    """Returns all that the node sends before it closes the connection."""
    host, _, port = node.http_address.partition(":")
    with socket.create_connection((host, int(port)), timeout=20) as connection:
        connection.sendall(text.encode())
        return connection.makefile(newline="").read()


@pytest.mark.parametrize("headers", [
    "Transfer-Encoding: identity", "Accept: */*", "Transfer-Encoding: gzip, chunked",
    "Content-Length: 11\r\nContent-Encoding: gzip",
    "Content-Length: 11\r\nContent-Range: bytes 5-15/16"])
def test_body_with_unsupported_framing_is_not_stored(node, headers):
    send_request(node, "PUT", "/v1/record", {"key": "framing"}, "old")
    response = send_raw_request(node, "PUT /v1/record?key=framing HTTP/1.1\r\nHost: localhost\r\n"
                                      f"{headers}\r\n\r\n1\r\nx\r\n0\r\n\r\n")
    assert response.startswith("HTTP/1.1 400") and response.count("HTTP/1.1") == 1
    assert send_request(node, "GET", "/v1/record", {"key": "framing"})[1]["value"] == "old"


@pytest.mark.parametrize("method, path, parameters, body, expected_text", [
    ("GET", "/v1/records", {"rout": "R17"}, None, "rout"),
    ("GET", "/v1/records", {"limit": "-1"}, None, "limit"),
    ("GET", "/v1/records", [("to", "a"), ("to", "b")], None, "repeated"),
    ("GET", "/v1/record", {"key_base64": "!"}, None, "base64"),
    ("GET", "/v1/records", {"timeout": "5"}, None, "500ms"),
    ("GET", "/v1/records", {"format": "xml"}, None, "json or csv"),
    ("GET", "/v1/missing", {}, None, "no endpoint"),
    ("GET", "/api/v1/record", {"key": "a"}, None, "no page"),
    ("GET", "/v1/buckets", {"continued": "perhaps"}, None, "true or false"),
    ("DELETE", "/v1/records", {"from": "a"}, None, "required"),
    ("DELETE", "/v1/records", {"from": "R9", "to": "R10"}, None, 'from "R9" is after to "R10"'),
    ("PUT", "/v1/record", {"key": "k" * 1025}, "", "1024"),
    ("POST", "/v1/records", {}, "{", "JSON array"),
    ("POST", "/v1/records", {}, '[{"key": "a"}]', "element 0"),
    ("POST", "/v1/records", {}, '[{"key": "a", "value": null}]', "null"),
    ("POST", "/v1/records", {}, '[{"key": "a", "value": ""}, 1]', "array of objects"),
    ("POST", "/v1/records", {}, '[[{"key": "a", "value": ""}]]', "array of objects"),
    pytest.param("POST", "/v1/records", {}, '[{"value":' + "[" * 300, "too deep", id="depth"),
    ("POST", "/v1/records", {}, '[{"route": "a", "time": "2027-01-08 06:00", "value": ""}]',
     "no time zone"),
    ("GET", "/v1/records", {}, "route=R17", "takes no body"),
])
def test_bad_request_names_its_cause(node, method, path, parameters, body, expected_text):
    status, error = send_request(node, method, path, parameters, body)
    assert (status, error["code"]) == (400, "invalid_argument")
    assert expected_text in error["message"]


@pytest.mark.parametrize("headers", [
    {"Origin": "http://other.example"}, {"Origin": "null"}, {"Sec-Fetch-Site": "same-site"},
    {"Referer": "http://other.example/page"},
    {"Host": "other.example", "Origin": "http://other.example"}])
def test_page_of_another_origin_cannot_use_the_api(node, headers):
    key = {"key": "origin/a"}
    assert send_request(node, "POST", "/v1/record", key, "value", headers)[0] == 403
    assert send_request(node, "GET", "/v1/record", key)[0] == 404


def test_get_of_a_page_that_suppresses_its_referer_is_refused(node):
    headers = {"User-Agent": "Mozilla/5.0", "Accept": "*/*", "Accept-Language": "en"}
    assert send_request(node, "GET", "/v1/records", {"count": "true"}, headers=headers)[0] == 403


@pytest.mark.parametrize("headers", [
    {"User-Agent": "Mozilla/5.0 (Windows NT 10.0; en-US) WindowsPowerShell/5.1"},
    {"User-Agent": "node", "Accept-Language": "*"},
    {"User-Agent": "Mozilla/5.0", "Accept-Language": "en", "X-Requested-With": "dashboard"},
    {"User-Agent": "Mozilla/5.0", "Accept-Language": "en", "Sec-Fetch-Site": "none"}])
def test_scripts_and_the_dashboard_need_no_referer(node, headers):
    assert send_request(node, "GET", "/v1/records", {"limit": 1}, headers=headers)[0] == 200


@pytest.mark.parametrize("method, header", [
    ("PUT", {"If-None-Match": "*"}), ("DELETE", {"If-Match": '"other"'}),
    ("PUT", {"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"})])
def test_conditional_write_is_refused(node, method, header):
    key = {"key": "conditional"}
    send_request(node, "PUT", "/v1/record", key, "old")
    body = "new" if method == "PUT" else None
    assert send_request(node, method, "/v1/record", key, body, header)[0] == 400
    assert send_request(node, "GET", "/v1/record", key)[1]["value"] == "old"


def test_head_old_clients_and_upper_case_hosts_are_served(node):
    send_request(node, "PUT", "/v1/record", {"key": "head"}, "value")
    response = send_raw_request(
        node, "HEAD /v1/record?key=head HTTP/1.1\r\nHost: LOCALHOST\r\nConnection: close\r\n\r\n")
    assert response.startswith("HTTP/1.1 200") and response.endswith("Content-Length: 31\r\n\r\n")
    for header in "", "Host: balancer.example\r\n":
        response = send_raw_request(node, f"GET /healthz HTTP/1.0\r\n{header}\r\n")
        assert response.startswith("HTTP/1.0 200")


def test_request_target_in_absolute_form_is_served(node):
    key = {"key": "absolute-form"}
    assert send_request(node, "PUT", "/v1/record", key, "value")[0] == 200
    response = send_request(node, "GET", f"http://{node.http_address}/v1/record", key)
    assert response == (200, key | {"value": "value"})
    assert send_request(node, "GET", "http://other.example/v1/record", key,
                        headers={"Host": node.http_address})[0] == 403
    assert send_request(node, "GET", "ftp://localhost/v1/record", key)[0] == 400


def test_next_of_the_largest_request_is_accepted(node):
    keys = [b"long/" + bytes([0xf0 + index]) * 1019 for index in range(3)]
    for key in keys:
        send_request(node, "PUT", "/v1/record", {"key": key}, "value")
    query = "prefix=long/&limit=1&where=value!%3D" + "x+" * 8000
    for key in keys:
        connection = HTTPConnection(node.http_address, timeout=60)
        connection.request("GET", "/v1/records?" + query)
        page = json.load(connection.getresponse())
        connection.close()
        assert base64.b64decode(page["records"][0]["key_base64"]) == key
        query = page["next"]


def test_scan_returns_csv_columns_or_a_count(node):
    send_request(node, "POST", "/v1/records", body=iter([json.dumps([
        {"route": "C1", "time": "2027-01-08T06:00Z", "id": "P1", "value": {"note": "=1+1"}},
        {"route": "C1", "time": "2027-01-08T06:01Z", "id": "P2", "value": "text"}]).encode()]))

    def scan_route(**parameters):
        return send_request(node, "GET", "/v1/records", {"route": "C1", **parameters})[1]

    assert scan_route(count="true") == {"from": "C1/", "to": "C10", "count": 2}
    assert scan_route(format="csv", reverse="true", limit=1) == (
        "key,value\nC1/2027-01-08T06:01:00.000000Z/P2,text\n")
    assert scan_route(format="csv", columns="all", time_zone="Asia/Tokyo") == (
        "route,time,id,note,value\nC1,2027-01-08T15:00:00.000000+09:00,P1,'=1+1,\n"
        "C1,2027-01-08T15:01:00.000000+09:00,P2,,text\n")
    assert scan_route(columns="note,id")["rows"] == [["=1+1", "P1"], [None, "P2"]]
    assert scan_route(columns="note,id", cells="text")["rows"] == [["=1+1", "P1"], ["", "P2"]]
    assert scan_route(columns="nope")["rows"] == [[None], [None]]


def test_bucket_list_accepts_the_parameters_of_a_next_page(node):
    low = "no bound of a bucket"
    _, page = send_request(node, "GET", "/v1/buckets", {"low": low, "continued": "true"})
    # The previous page has ended inside a bucket, as after a merge.
    assert page["buckets"] and [overlap["high"] for overlap in page["overlaps"]] == [low]


def test_metrics_and_alert_rules_are_valid(node):
    _, metrics = send_request(node, "GET", "/metrics")
    promtool = ROOT / "build/promtool"
    subprocess.run([promtool, "check", "metrics"], input=metrics, text=True, check=True)
    rules_path = ROOT / "packaging/alerts.yml"
    subprocess.run([promtool, "check", "rules", rules_path], check=True)
    name_pattern = re.compile(r"rpstore_\w+")
    assert set(name_pattern.findall(rules_path.read_text())) <= set(name_pattern.findall(metrics))


def test_node_without_replicas_reports_groups_whose_members_are_all_down(start_cluster):
    cluster = start_cluster(4, http=True)
    observer, *members = cluster.nodes
    cluster.run_command("node", "drain", observer.address)

    def count_groups_without_quorum():
        return cluster.sum_metrics([observer])["rpstore_groups_without_quorum"]

    wait_until(lambda: cluster.sum_metrics([observer])["rpstore_replicas"] == 0
               and count_groups_without_quorum() == 0, "the observer has no replica")
    for member in members:
        member.kill()
    wait_until(count_groups_without_quorum, "the observer reports the groups")


def test_lost_quorum_fails_scans_and_readiness(start_cluster):
    survivor, *others = start_cluster(http=True).nodes
    send_request(survivor, "PUT", "/v1/record", {"key": "a"}, "value")
    wait_until(lambda: send_request(survivor, "GET", "/readyz")[0] == 200, "the node is ready")
    for other in others:
        other.kill()
    status, error = send_request(survivor, "GET", "/v1/records")
    assert (status, error["code"], "records" in error) == (503, "unavailable", False)
    assert send_request(survivor, "GET", "/readyz")[0] == 503
    assert send_request(survivor, "GET", "/healthz")[0] == 200
