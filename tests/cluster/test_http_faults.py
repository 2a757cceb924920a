"""The HTTP API keeps its promises while a range is unavailable, and for oversized requests."""

import itertools
import json
import select
import socket
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlencode

import pytest

from gateway import run_gateway
from harness import wait_until
from record_files import import_records, make_records
from test_http import send_request


def get_status_or_error(node, *request):
    try:
        return send_request(node, *request)[0]
    except ConnectionError as error:
        return repr(error)


def open_request(node, request_line):
    host, _, port = node.http_address.partition(":")
    connection = socket.create_connection((host, int(port)), timeout=60)
    connection.sendall(request_line.encode() + b" HTTP/1.1\r\nHost: localhost\r\n"
                       b"Content-Length: 0\r\n\r\n")
    return connection


def test_scans_of_disconnected_clients_do_not_block_health_checks(start_cluster):
    node, *other_nodes = start_cluster(http=True).nodes
    for other_node in other_nodes:
        other_node.kill()
    for _ in range(1100):
        with open_request(node, "GET /v1/records?timeout=2m"):
            time.sleep(0.003)
    time.sleep(1)
    assert get_status_or_error(node, "GET", "/healthz") == 200


def test_writes_of_disconnected_clients_do_not_block_health_checks(start_cluster):
    node, *other_nodes = start_cluster(http=True).nodes
    for other_node in other_nodes:
        other_node.kill()
    for _ in range(1100):
        with open_request(node, "PUT /v1/record?key=k"):
            time.sleep(0.001)
    time.sleep(0.3)
    assert get_status_or_error(node, "GET", "/healthz") == 200


def test_read_stops_once_its_caller_has_closed_its_side(start_cluster):
    node, *other_nodes = start_cluster(http=True).nodes
    for other_node in other_nodes:
        other_node.kill()
    with open_request(node, "GET /v1/records?where=a%3D1&timeout=5m") as connection:
        connection.shutdown(socket.SHUT_WR)
        assert b"the caller has closed its side" in connection.makefile("rb").read()


def test_half_closed_writer_outlasts_idle_connections(start_cluster):
    node, *other_nodes = start_cluster(http=True, server_wrapper=["prlimit", "--nofile=512"]).nodes
    for other_node in other_nodes:
        other_node.kill()
    with ExitStack() as stack:
        def open_idle_connection():
            connection = stack.enter_context(open_request(node, "GET /healthz"))
            assert connection.recv(12) == b"HTTP/1.1 200"

        for _ in range(64):  # The limit.
            open_idle_connection()
        writer = stack.enter_context(open_request(node, "PUT /v1/record?key=k"))
        writer.shutdown(socket.SHUT_WR)
        for _ in range(8):
            open_idle_connection()
        assert writer.recv(10) == b"HTTP/1.1 5"


def test_oversized_body_gets_status_400(shared_cluster):
    request = "POST", "/v1/records", (), b" " * (12 << 20)
    assert get_status_or_error(shared_cluster.nodes[0], *request) == 400


def start_cluster_with_lost_range(start_cluster, **options):
    """Returns a running node, a key without a quorum, and a key with one."""
    cluster = start_cluster(5, http=True, init_options=[
        "--placement", "scatter", "--bucket-capacity", "64KiB", "--replace-after", "1h"], **options)
    records = make_records("", 5000, value_bytes=200)
    import_records(cluster, records)
    keys = [record["key"] for record in records[::250]]
    replicas_by_key = {}

    def is_placement_stable():
        previous = dict(replicas_by_key)
        time.sleep(2)
        replicas_by_key.update({key: set(cluster.find_replicas(key)) for key in keys})
        return replicas_by_key == previous

    wait_until(is_placement_stable, "no bucket moves")
    cluster.run_command("config", "set", "bucket-capacity", "64MiB")  # No split moves a key later.
    wait_until(is_placement_stable, "no bucket moves")
    lost_key, healthy_key = max(itertools.combinations(keys, 2), key=lambda pair: len(
        replicas_by_key[pair[0]] - replicas_by_key[pair[1]]))
    # At most one of the two stopped nodes has a replica of healthy_key.
    for node in sorted(replicas_by_key[lost_key],
                       key=lambda node: node in replicas_by_key[healthy_key])[:2]:
        node.kill()
    node = cluster.get_started_nodes()[0]
    wait_until(lambda: send_request(node, "PUT", "/v1/record", {"key": healthy_key}, "v")[0] == 200,
               "the healthy range has a leader")
    return node, lost_key, healthy_key


def make_batch(key, record_count):
    return json.dumps([{"operation": "put", "key": f"{key}/{index}", "value": "v" * 1000}
                       for index in range(record_count)])


def test_batches_for_an_unavailable_range_fail_no_write_to_a_healthy_one(start_cluster):
    node, lost_key, healthy_key = start_cluster_with_lost_range(start_cluster)
    put_request = "PUT", "/v1/record", {"key": healthy_key}, "v" * 10_000
    # The last batches are small, so that they fill the limit of pending bytes exactly.
    batches = [make_batch(lost_key, record_count)
               for record_count in [1000] * 70 + [100] * 12 + [5] * 25]
    statuses = set()
    with ThreadPoolExecutor(len(batches)) as executor:
        futures = []
        for batch in batches:
            futures.append(executor.submit(send_request, node, "POST", "/v1/records", body=batch))
            time.sleep(0.01)
        while not all(future.done() for future in futures):
            statuses.add(send_request(node, *put_request)[0])
            time.sleep(0.1)
    assert statuses <= {200}


def test_batches_for_an_unavailable_range_leave_memory_for_a_healthy_one(start_cluster):
    node, lost_key, healthy_key = start_cluster_with_lost_range(
        start_cluster, server_options=["--memory-limit", "256MiB"])
    # Nine fit in memory. If each stayed for its timeout, a later request would get 429 after 30 s.
    batch = make_batch(lost_key, 1000)
    with ThreadPoolExecutor(100) as executor:
        futures = [executor.submit(send_request, node, "POST", "/v1/records", body=batch)
                   for _ in range(100)]
        wait(futures, return_when=FIRST_COMPLETED)
        healthy_batch = make_batch(healthy_key, 100)
        status, result = send_request(node, "POST", "/v1/records", body=healthy_batch)
        assert (status, result.get("stored")) == (200, 100)
        assert {future.result()[0] for future in futures} == {200}


def test_scans_that_end_in_an_unavailable_range_leave_memory_for_a_healthy_one(start_cluster):
    node, lost_key, healthy_key = start_cluster_with_lost_range(
        start_cluster, server_options=["--memory-limit", "256MiB"])
    assert send_request(node, "PUT", "/v1/record", {"key": healthy_key}, "v" * 400_000)[0] == 200
    low, high = sorted([lost_key, healthy_key])
    # The scans run from the healthy side towards the lost range.
    scan = {"from": low, "to": high + "~", "reverse": healthy_key == high, "timeout": "5m"}
    with ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(open_request(node, f"GET /v1/records?{urlencode(scan)}"))
        # A body reserves six times its size, so this one needs most of the memory.
        body = "[" + " " * 8_000_000 + "]"
        for _ in range(10):
            assert send_request(node, "POST", "/v1/records", body=body)[0] == 200


def test_abandoned_scans_of_an_unavailable_range_fail_no_healthy_request(start_cluster):
    node, lost_key, healthy_key = start_cluster_with_lost_range(start_cluster)
    scan = {"prefix": lost_key, "timeout": "5m"}
    for _ in range(60):
        for _ in range(100):
            open_request(node, f"GET /v1/records?{urlencode(scan)}").close()
        assert send_request(node, "PUT", "/v1/record", {"key": healthy_key}, "v")[0] != 429
    wait_until(lambda: send_request(node, "GET", "/v1/record", {"key": healthy_key})[0] == 200,
               "a read of the healthy range succeeds")


@pytest.mark.parametrize("path, name", [("/v1/records", "prefix"), ("/v1/record", "key")])
def test_burst_of_abandoned_reads_fails_no_healthy_read(start_cluster, path, name):
    node, lost_key, healthy_key = start_cluster_with_lost_range(start_cluster)
    for _ in range(80):
        for _ in range(100):
            open_request(node, f"GET {path}?{urlencode({name: lost_key})}").close()
        status, result = send_request(node, "GET", "/v1/record", {"key": healthy_key})
        assert status != 429, result


def test_large_batch_for_an_unavailable_range_delays_no_healthy_one(start_cluster):
    node, lost_key, healthy_key = start_cluster_with_lost_range(
        start_cluster, server_options=["--memory-limit", "256MiB"])
    healthy_batch = make_batch(healthy_key, 7500)
    with closing(HTTPConnection(node.http_address, timeout=60)) as connection:
        # The node reserves the memory before it reads the body.
        connection.request("POST", "/v1/records", make_batch(lost_key, 7500).encode())
        status, result = send_request(node, "POST", "/v1/records", body=healthy_batch)
        assert (status, result.get("stored")) == (200, 7500)
        assert not select.select([connection.sock], [], [], 0)[0]


def test_batches_beyond_the_limit_of_pending_writes_wait_in_order(start_cluster, tmp_path):
    cluster = start_cluster()
    for node in cluster.nodes:
        node.pause()
    with ExitStack() as stack:
        gateway = stack.enter_context(
            run_gateway(tmp_path, cluster.seeds, "--memory-limit", "4GiB", expected_log=""))

        def post_body(target, body):
            connection = stack.enter_context(
                closing(HTTPConnection(gateway.http_address, timeout=60)))
            connection.request("POST", target, body.encode())
            return connection

        batch = json.dumps([{"operation": "put", "key": str(index), "value": "v" * 800_000}
                            for index in range(10)])
        connections = [post_body("/v1/records", batch) for _ in range(12)]
        # One thread parses the large bodies in order, so this refusal follows the others.
        assert post_body("/v1/records", "?" * 200_000).getresponse().status == 400
        connections.append(post_body("/v1/record?key=single", "v" * 10_000))
        for node in cluster.nodes:
            node.resume()
        for connection in connections:
            assert b"bytes of pending writes" not in connection.getresponse().read()
