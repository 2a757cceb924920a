"""The HTTP API keeps its promises while a range is unavailable, and for oversized requests."""

import itertools
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from known_bugs import known_bug
from record_files import import_records, make_records
from test_http import send_request


def get_status_or_error(node, *request):
    try:
        return send_request(node, *request)[0]
    except ConnectionError as error:
        return repr(error)


def test_scans_of_disconnected_clients_do_not_block_health_checks(start_cluster):
    node, *other_nodes = start_cluster(http=True).nodes
    for other_node in other_nodes:
        other_node.kill()
    host, _, port = node.http_address.partition(":")
    for _ in range(1100):
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(b"GET /v1/records?timeout=2m HTTP/1.1\r\nHost: localhost\r\n\r\n")
            time.sleep(0.003)
    time.sleep(1)
    assert get_status_or_error(node, "GET", "/healthz") == 200


def test_writes_of_disconnected_clients_do_not_block_health_checks(start_cluster):
    node, *other_nodes = start_cluster(http=True).nodes
    for other_node in other_nodes:
        other_node.kill()
    host, _, port = node.http_address.partition(":")
    for _ in range(1100):
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(b"PUT /v1/record?key=k HTTP/1.1\r\nHost: localhost\r\n"
                               b"Content-Length: 0\r\n\r\n")
            time.sleep(0.001)
    time.sleep(0.3)
    assert get_status_or_error(node, "GET", "/healthz") == 200


def test_oversized_body_gets_status_400(shared_cluster):
    request = "POST", "/v1/records", (), b" " * (12 << 20)
    assert get_status_or_error(shared_cluster.nodes[0], *request) == 400


def test_batches_for_an_unavailable_range_fail_no_write_to_a_healthy_one(start_cluster):
    cluster = start_cluster(5, http=True, init_options=[
        "--placement", "scatter", "--bucket-capacity", "64KiB", "--replace-after", "1h"])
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
    lost_key, healthy_key = max(itertools.combinations(keys, 2), key=lambda pair: len(
        replicas_by_key[pair[0]] - replicas_by_key[pair[1]]))
    # At most one of the two stopped nodes has a replica of healthy_key.
    for node in sorted(replicas_by_key[lost_key],
                       key=lambda node: node in replicas_by_key[healthy_key])[:2]:
        node.kill()
    node = cluster.get_started_nodes()[0]
    put_request = "PUT", "/v1/record", {"key": healthy_key}, "v" * 10_000
    wait_until(lambda: send_request(node, *put_request)[0] == 200, "the healthy range has a leader")

    # The last batches are small, so that they fill the limit of pending bytes exactly.
    batches = [json.dumps([{"operation": "put", "key": f"{lost_key}/{index}", "value": "v" * 1000}
                           for index in range(record_count)])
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
    with known_bug("unavailable-range-blocks-others", intermittent=True):
        assert statuses <= {200}
