"""Requests that a paused node holds until their callers have given up."""

import json
import socket
import threading
import time
from datetime import datetime, timedelta, timezone
from http.client import HTTPConnection, HTTPResponse

import pytest

from harness import wait_until


def send_write(node, method, target, body, timeout_seconds=60):
    connection = HTTPConnection(node.http_address, timeout=timeout_seconds)
    try:
        connection.request(method, target, body)
        return json.load(connection.getresponse())
    finally:
        connection.close()


def test_resumed_node_executes_no_write_that_has_timed_out(start_cluster):
    cluster = start_cluster(http=True)
    leader, follower, _ = cluster.find_replicas("command")
    send_write(follower, "PUT", "/v1/record?key=warm-up", "value")
    follower.pause()
    result = cluster.run_command("put", "command", "old", "--timeout", "1s",
                                 "--seeds", follower.address, check=False)
    assert result.returncode == 4
    with pytest.raises(TimeoutError):
        send_write(follower, "PUT", "/v1/record?key=http", "old", timeout_seconds=1)
    for key in "command", "http":
        cluster.run_command("put", key, "new", "--seeds", leader.address)
    follower.resume()
    cluster.wait_until_healthy()
    time.sleep(1)
    for key in "command", "http":
        assert cluster.run_command("get", key).stdout.strip() == "new"


def format_deadline(remaining_seconds):
    deadline = datetime.now(timezone.utc) + timedelta(seconds=remaining_seconds)
    return deadline.strftime("deadline=%Y-%m-%dT%H:%M:%S.%fZ")


@pytest.mark.parametrize("method, target, body, expected_output", [
    ("POST", "/v1/record?key=deadline-new&", "new", "2\n"),
    ("PUT", "/v1/record?key=deadline-new&", "new", "2\n"),
    ("POST", "/v1/records?", '[{"key": "deadline-new", "value": "new"}]', "2\n"),
    ("DELETE", "/v1/record?key=deadline-old&", None, "0\n"),
    ("DELETE", "/v1/records?from=deadline-&to=deadline.&", None, "0\n")])
def test_http_write_is_executed_only_before_its_deadline(shared_cluster, method, target, body,
                                                         expected_output):
    node = shared_cluster.nodes[0]
    shared_cluster.run_command("erase", "deadline-new")
    shared_cluster.run_command("put", "deadline-old", "old")
    for parameter, expected_code in [
            (format_deadline(-0.001), "unavailable"), ("deadline=", "invalid_argument"),
            ("deadline=5s", "invalid_argument"), ("deadline=2999-01-01T00:00", "invalid_argument")]:
        assert send_write(node, method, target + parameter, body)["code"] == expected_code
    count_arguments = "scan", "--prefix", "deadline-", "--count"
    assert shared_cluster.run_command(*count_arguments).stdout == "1\n"
    assert "code" not in send_write(node, method, target + "deadline=9999-01-01T00:00:00Z", body)
    assert shared_cluster.run_command(*count_arguments).stdout == expected_output


def test_node_retries_no_http_write_after_its_deadline(start_cluster):
    cluster = start_cluster(http=True)
    *paused_nodes, node = cluster.find_replicas("key")
    send_write(node, "PUT", f"/v1/record?key=key&{format_deadline(60)}", "initial")
    for paused in paused_nodes:
        paused.pause()
    resumption = threading.Timer(2, lambda: [paused.resume() for paused in paused_nodes])
    resumption.start()
    response = send_write(node, "PUT", f"/v1/record?key=key&{format_deadline(0.5)}", "late")
    resumption.join()
    assert response.get("code") in ("unavailable", "outcome_unknown")
    cluster.wait_until_healthy()
    assert cluster.run_command("get", "key").stdout.strip() == "initial"


def test_upload_that_a_pause_interrupts_is_refused(start_cluster):
    cluster = start_cluster(http=True)
    node = cluster.nodes[0]
    host, _, port = node.http_address.partition(":")
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        connection.sendall(b"PUT /v1/record?key=upload HTTP/1.1\r\nContent-Length: 3\r\n"
                           b"Expect: 100-continue\r\n\r\n")
        response = connection.makefile()
        assert response.readline().startswith("HTTP/1.1 100") and response.readline() == "\n"
        node.pause()
        time.sleep(3)
        connection.sendall(b"old")
        node.resume()
        assert response.readline().startswith("HTTP/1.1 503")


def test_write_of_a_half_closed_connection_is_executed(shared_cluster):
    def send_half_closed_write():
        host, _, port = shared_cluster.nodes[0].http_address.partition(":")
        with socket.create_connection((host, int(port)), timeout=20) as connection:
            connection.sendall(b"PUT /v1/record?key=half HTTP/1.0\r\nContent-Length: 1\r\n\r\nv")
            connection.shutdown(socket.SHUT_WR)
            return connection.makefile().read().startswith("HTTP/1.0 200")

    wait_until(send_half_closed_write, "the write succeeds")


def test_batch_sends_no_slice_after_one_has_timed_out(start_cluster):
    cluster = start_cluster(http=True)
    leader, *followers = cluster.find_replicas("key")
    batch = [{"operation": "put", "key": f"key{index % 32_768}", "value": index}
             for index in range(32_769)]
    for node in followers:
        node.pause()
    # The first slice times out after 5 s, and a second one would still be waiting.
    resumption = threading.Timer(8, lambda: [node.resume() for node in followers])
    resumption.start()
    failures = send_write(leader, "POST", "/v1/records", json.dumps(batch))["failures"]
    resumption.join()
    codes = {failure["index"]: failure["code"] for failure in failures}
    assert 0 not in codes or codes.get(32_768) == "unavailable"


def start_upload(node, request_line, body_bytes):
    """Returns a connection whose header the node has read."""
    host, _, port = node.http_address.partition(":")
    connection = socket.create_connection((host, int(port)), timeout=60)
    connection.sendall(f"{request_line} HTTP/1.1\r\nContent-Length: {body_bytes}\r\n"
                       "Expect: 100-continue\r\n\r\n".encode())
    assert connection.recv(4096).startswith(b"HTTP/1.1 100")
    return connection


def read_json_response(connection):
    response = HTTPResponse(connection)
    response.begin()
    return json.load(response)


def test_upload_whose_caller_closes_while_it_waits_for_memory_is_refused(start_cluster):
    node = start_cluster(http=True, server_options=["--memory-limit", "256MiB"]).nodes[0]
    # Of the 56 MiB for bodies, the first two reserve 55. The third fits in the kernel's buffers.
    with (start_upload(node, "POST /v1/records", 8_000_000) as blocker,
          start_upload(node, "POST /v1/records", 1_700_000),
          start_upload(node, "PUT /v1/record?key=upload", 300_000) as writer):
        writer.sendall(b"v" * 300_000)
        writer.shutdown(socket.SHUT_WR)
        time.sleep(0.5)
        blocker.close()
        assert read_json_response(writer).get("code") == "unavailable"


def test_batch_sends_no_slice_long_after_its_caller_has_closed(start_cluster):
    leader, *followers = start_cluster(http=True).find_replicas("key")
    body = json.dumps([{"key": f"key{index}", "value": ""} for index in range(32_769)]).encode()
    for node in followers:
        node.pause()
    with start_upload(leader, "POST /v1/records", len(body)) as connection:
        connection.sendall(body)
        connection.shutdown(socket.SHUT_WR)
        time.sleep(3)  # Less than the timeout of the first slice.
        for node in followers:
            node.resume()
        assert read_json_response(connection).get("stored", 0) <= 32_768
