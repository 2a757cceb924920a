"""HTTP bodies that take longer than the timeout of 30 s to transfer."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

from record_files import import_records, make_records, scan_records

TRANSFER_SECONDS = 40


def open_connection(node):
    connection = HTTPConnection(node.http_address, timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    return closing(connection)


def download_records(node, initial_delay_seconds, duration_seconds):
    """Returns the number of missing bytes."""
    with open_connection(node) as connection:
        connection.request("GET", "/v1/records?prefix=down/")
        response = connection.getresponse()
        assert response.status == 200
        total_bytes = response.length
        time.sleep(initial_delay_seconds)
        while chunk := response.read1(50_000):
            time.sleep(duration_seconds * len(chunk) / total_bytes)
        return response.length


def upload_value(node, key, value, headers):
    def generate_chunks():
        for offset in range(0, len(value), 10_000):
            time.sleep(TRANSFER_SECONDS * 10_000 / len(value))
            yield value[offset:offset + 10_000].encode()

    with open_connection(node) as connection:
        connection.request("PUT", f"/v1/record?key={key}", generate_chunks(), headers)
        response = connection.getresponse()
        return response.status, response.read()


def test_slow_transfers_finish_and_a_stalled_one_is_closed(start_cluster):
    cluster = start_cluster(http=True)
    import_records(cluster, make_records("down/", 30_000, value_bytes=1000))
    value = json.dumps("v" * 999_998)
    with ThreadPoolExecutor() as pool:
        slow = pool.submit(download_records, cluster.nodes[0], 0, TRANSFER_SECONDS)
        stalled = pool.submit(download_records, cluster.nodes[1], TRANSFER_SECONDS, 0)
        upload_headers = {"up/chunked": {}, "up/sized": {"Content-Length": str(len(value))}}
        uploads = [pool.submit(upload_value, cluster.nodes[2], key, value, headers)
                   for key, headers in upload_headers.items()]
    assert slow.result() == 0
    assert stalled.result() > 0
    for upload in uploads:
        assert upload.result()[0] < 300, upload.result()
    assert scan_records(cluster, "--prefix", "up") == [
        {"key": key, "value": value} for key in upload_headers]
