"""A node keeps serving within its limits of descriptors and memory, whatever its clients do."""

import json
import os
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path
from select import select

from harness import wait_until
from record_files import import_records, make_records
from test_http import send_request


def open_socket(stack, address):
    host, _, port = address.partition(":")
    return stack.enter_context(socket.create_connection((host, int(port))))


def test_idle_http_connections_leave_descriptors_for_files_and_clients(start_cluster):
    cluster = start_cluster(http=True, server_wrapper=["prlimit", "--nofile=1024"])
    with ExitStack() as stack:
        for node in cluster.nodes:
            for _ in range(1020):
                open_socket(stack, node.http_address)
        import_records(cluster, make_records("idle/", 200, value_bytes=50_000))  # A new WAL file.
        assert [send_request(node, "GET", "/healthz")[0] for node in cluster.nodes] == [200] * 3


def measure_peak_resident_bytes(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024


def fetch_status(node, method, path, body=None, stored_pattern=b"0"):
    with closing(HTTPConnection(node.http_address, timeout=120)) as connection:
        connection.request(method, path, body)
        response = connection.getresponse()
        content = response.read()
    ending_pattern = b'("count":50000|"stored":%s)}\n$' % stored_pattern
    assert response.status != 200 or re.search(ending_pattern, content[-32:])
    return response.status


def test_concurrent_scans_and_bodies_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(http=True, server_options=["--memory-limit", "256MiB"])
    node = cluster.nodes[0]
    import_records(cluster, make_records("scan/", 50_000, value_bytes=200))
    with ThreadPoolExecutor(200) as executor:
        path = "/v1/records?prefix=scan/&timeout=100s"
        assert set(executor.map(lambda _: fetch_status(node, "GET", path), range(200))) == {200}
    assert measure_peak_resident_bytes(node) < 256 * 2**20
    invalid_keys = json.dumps([{"key": "", "value": ""}] * 300_000).encode()
    for request_count, expected_status, request in [
            (60, 200, ("GET", "/v1/records?prefix=scan/")),
            (16, 400, ("POST", "/v1/records", b"[" * 8_000_000)),
            (16, 400, ("POST", "/v1/records", b"[{" + b'"":1,' * 1_600_000 + b'"":1}]')),
            (8, 200, ("POST", "/v1/records", [invalid_keys]))]:
        with ThreadPoolExecutor(request_count) as executor:
            statuses = set(executor.map(lambda _: fetch_status(node, *request),
                                        range(request_count)))
        assert statuses - {429} == {expected_status}
        assert measure_peak_resident_bytes(node) < 256 * 2**20


def test_insert_overload_beside_http_traffic_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(http=True, server_options=["--memory-limit", "256MiB"])
    import_records(cluster, make_records("scan/", 50_000, value_bytes=200))
    batch = json.dumps(make_records("post/", 25_000, value_bytes=200)).encode()
    requests = [("GET", "/v1/records?prefix=scan/&timeout=100s")] * 12
    requests += [("POST", "/v1/records", batch, rb"\d+")] * 2
    overload = cluster.start_bench("--preload", 0, "--warmup", "0s", "--duration", "8s",
                                   "--insert-rate", 1_000_000, "--batch", 100, "--scan-rate", 0,
                                   "--insert-threads", 2, "--timeout", "2s")
    statuses = set()
    with ThreadPoolExecutor(len(requests)) as executor:
        def send_requests():
            statuses.update(executor.map(lambda request: fetch_status(cluster.nodes[0], *request),
                                         requests))
            return 200 in statuses and not overload.process.is_running()

        wait_until(send_requests, "an HTTP request has succeeded and the overload has ended", 300)
    overload.wait_for_report()
    assert max(map(measure_peak_resident_bytes, cluster.nodes)) < 256 * 2**20


def test_inserts_at_four_times_the_capacity_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(server_options=["--memory-limit", "256MiB"],
                            node_cpus=[[max(os.sched_getaffinity(0))]])
    insert_rate = 2_000_000
    # A new dataset would start by preloading one second of `insert_rate`.
    setup = cluster.start_bench("--preload", 0, "--insert-rate", 50_000, "--duration", "0s")
    setup.wait_for_report()
    report = cluster.start_bench("--resume", setup.report_path, "--warmup=0s", "--duration=4s",
                                 "--insert-rate", insert_rate, "--batch", 100, "--scan-rate", 0,
                                 "--insert-threads", 4, "--timeout", "2s").wait_for_report()
    assert 0 < report["inserts_per_second"] < insert_rate / 4
    assert max(map(measure_peak_resident_bytes, cluster.nodes)) < 256 * 2**20


def test_unread_responses_delay_only_large_scans(start_cluster):
    cluster = start_cluster(http=True, server_options=["--memory-limit", "256MiB"])
    node = cluster.nodes[0]
    import_records(cluster, make_records("scan/", 3000, value_bytes=10_000))
    with ExitStack() as stack:
        connection = open_socket(stack, node.http_address)
        connection.sendall(b"GET /v1/records HTTP/1.0\r\n\r\n")
        assert connection.recv(12) == b"HTTP/1.0 200"
        assert send_request(node, "GET", "/v1/records", {"timeout": "3s"})[0] == 429
        assert send_request(node, "GET", "/v1/records", {"limit": 10})[1]["count"] == 10
    assert send_request(node, "GET", "/v1/records")[1]["count"] == 3000


def test_scans_of_an_unavailable_range_do_not_block_a_healthy_one(start_cluster):
    cluster = start_cluster(6, http=True,
                            init_options=["--bucket-capacity", "64KiB", "--placement", "scatter"])
    cluster.wait_until_groups_are_founded()
    import_records(cluster, make_records("scan/", 3000, value_bytes=1000))
    first, second, node = cluster.find_replicas("scan/")

    def list_independent_keys():
        buckets = send_request(node, "GET", "/v1/buckets")[1]["buckets"]
        return [bucket["low"] for bucket in buckets if not bucket["in_handoff"]
                and not {first.address, second.address} <= set(bucket["replicas"])]

    wait_until(list_independent_keys, "a bucket has moved to another group")
    healthy_key = list_independent_keys()[0]
    first.kill()
    second.kill()

    def scan_first_record(key, timeout):
        parameters = {"from": key, "to": key + "~", "limit": 1, "timeout": timeout}
        return send_request(node, "GET", "/v1/records", parameters)[0]

    with ExitStack() as stack:
        blocked = [open_socket(stack, node.http_address) for _ in range(40)]
        for connection in blocked:
            connection.sendall(b"GET /v1/records?prefix=scan/&timeout=60s HTTP/1.0\r\n\r\n")
        assert scan_first_record("scan/", "300ms") == 503
        assert scan_first_record(healthy_key, "20s") == 200
        assert select(blocked, [], [], 0)[0] == []


def test_segment_files_leave_descriptors_for_clients(start_cluster):
    cluster = start_cluster(server_wrapper=["prlimit", "--nofile=128"],
                            server_options=["--buffer-memory", "16MiB"],
                            init_options=["--bucket-capacity", "1MiB"])
    keys = []

    def add_segment_files():
        keys.extend(f"{index:06}" for index in range(len(keys), len(keys) + 200))
        import_records(cluster, [{"key": key, "value": "v" * 100_000} for key in keys[-200:]])
        return len(list(cluster.nodes[0].data_directory.rglob("*.seg")))

    wait_until(lambda: add_segment_files() > 50, "a node has over 50 segment files", 180)
    assert cluster.run_command("verify").returncode == 0  # Every node reads every file.
    for node in cluster.nodes:  # Clients are accepted only on the lower half of the descriptors.
        assert len(list(Path(f"/proc/{node.process.pid}/fd").iterdir())) < 64
    with ExitStack() as stack:
        for node in cluster.nodes * 12:
            open_socket(stack, node.address)
        assert cluster.run_command("scan", "--count").stdout == f"{len(keys)}\n"
