"""A node stays within --memory-limit with unusual values and settings."""

import itertools
import os
import string
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

import pytest

from record_files import import_records
from test_resource_limits import measure_peak_resident_bytes

LIMIT_BYTES = 256 * 2**20


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(http=True, server_options=["--memory-limit", "256MiB"])


def send_concurrent_gets(node, path, request_count):
    def discard_response(_):
        if measure_peak_resident_bytes(node) >= LIMIT_BYTES:
            return
        with closing(HTTPConnection(node.http_address, timeout=120)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            while response.read(2**16):
                pass

    with ThreadPoolExecutor(request_count) as executor:
        list(executor.map(discard_response, range(request_count)))


def test_http_reads_of_values_that_expand_in_json_stay_within_the_limit(cluster):
    node = cluster.nodes[0]
    import_records(cluster, [{"key": str(index), "value": "\0" * 2**20} for index in range(4)])
    send_concurrent_gets(node, "/v1/record?key=0", 400)
    send_concurrent_gets(node, "/v1/records", 200)
    assert measure_peak_resident_bytes(node) < LIMIT_BYTES


def test_http_scans_of_tiny_records_stay_within_the_limit(cluster):
    keys = itertools.islice(itertools.product(string.ascii_letters, repeat=4), 1_000_000)
    import_records(cluster, [{"key": "".join(key), "value": ""} for key in keys])
    send_concurrent_gets(cluster.nodes[0], "/v1/records", 24)
    assert measure_peak_resident_bytes(cluster.nodes[0]) < LIMIT_BYTES


def test_smallest_bucket_capacity_stays_within_the_limit(cluster):
    import_records(cluster, [{"key": os.urandom(512).hex(), "value": ""} for _ in range(40_000)])
    # Refusing the setting is correct too.
    cluster.run_command("config", "set", "bucket-capacity", "4KiB", check=False)
    deadline = time.monotonic() + 30
    while ((peak_bytes := max(map(measure_peak_resident_bytes, cluster.nodes))) < LIMIT_BYTES
           and time.monotonic() < deadline):
        time.sleep(0.1)
    assert peak_bytes < LIMIT_BYTES
