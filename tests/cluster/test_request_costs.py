"""The bytes, forwards and memory of a request do not grow with the store or with latency."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pytest

from delay_proxy import DelayProxy
from gateway import run_gateway
from harness import wait_until
from test_http import send_request
from test_resource_limits import measure_peak_resident_bytes

# With the smallest capacity, nearly each of these keys gets a bucket.
ROUTES = [f"R{index:05}" for index in range(20_000)]
INIT_OPTIONS = ["--bucket-capacity", "4KiB"]


@pytest.fixture(autouse=True)
def ignore_cluster_file(monkeypatch):
    monkeypatch.setenv("RPSTORE_CLUSTER_FILE", "none")


def format_time(minute):
    return f"2020-01-01T{minute // 60:02}:{minute % 60:02}:00.000000Z"


def insert_history(rpstore, cluster, routes, minute_count, make_value):
    times = [format_time(minute) for minute in range(minute_count)]
    keys = [f"{route}/{key_time}/P" for route in routes for key_time in times]
    with rpstore.Client(cluster.seeds, timeout=120) as client:
        for start in range(0, len(keys), 1000):
            assert not any(client.write(rpstore.Mutation.insert(key, make_value())
                                        for key in keys[start:start + 1000]))


def create_many_buckets(rpstore, cluster, routes):
    cluster.wait_until_groups_are_founded()
    insert_history(rpstore, cluster, routes, minute_count=1, make_value=lambda: "x" * 3000)
    wait_until(lambda: cluster.sum_metrics()["rpstore_led_buckets"] > 0.7 * len(routes),
               "the buckets have split", timeout_seconds=120)


def insert_at_tail(rpstore, client, route):
    client.insert(rpstore.encode_key(route, datetime.now(timezone.utc), "P"), "value")


def test_route_interval_transfers_only_its_time_range(rpstore, cluster):
    insert_history(rpstore, cluster, ROUTES[:100], minute_count=200,
                   make_value=lambda: os.urandom(1000))
    result = cluster.run_command("scan", "--from-route", "R", "--to-route", "S", "--since",
                                 format_time(199), "--stats", "--format", "jsonl",
                                 "--timeout", "60s")
    stats = json.loads(result.stderr.splitlines()[-1])
    assert stats["records"] == 100
    # The result has 0.1 MB, and the interval 20 MB.
    assert stats["wire_bytes"] < 300_000


def test_route_interval_releases_the_records_that_it_skips(rpstore, cluster, tmp_path):
    insert_history(rpstore, cluster, ROUTES[:2000], minute_count=100,
                   make_value=lambda: '{"note":"' + "x" * 1000 + '"}')
    with run_gateway(tmp_path, cluster.seeds) as gateway:
        initial_bytes = measure_peak_resident_bytes(gateway)
        status, page = send_request(gateway, "GET", "/v1/records", {
            "from_route": "R", "to_route": "S", "since": format_time(99), "columns": "all",
            "timeout": "50s"})
        assert status == 200, page
        growth_bytes = measure_peak_resident_bytes(gateway) - initial_bytes
    # The result has 2 MB, and the interval 200 MB.
    assert growth_bytes < 100_000_000


def test_new_writer_fetches_few_index_bytes(rpstore, start_cluster):
    cluster = start_cluster(http=True, init_options=INIT_OPTIONS)
    create_many_buckets(rpstore, cluster, ROUTES)
    # Right after the splits, the index that a node serves may still be small.
    for _ in range(8):
        with rpstore.Client(cluster.seeds, timeout=60) as client:
            for route in ROUTES[::1000]:
                insert_at_tail(rpstore, client, route)
            time.sleep(1)  # The fetches that the inserts began may still be running.
            # The descriptors of 20 buckets have about 3 KB.
            assert client.get_stats()["wire_bytes"] < 30_000


def test_slow_round_trips_cause_no_additional_forwards(rpstore, start_cluster):
    cluster = start_cluster(9, http=True, initialize=False)
    routes = ROUTES[:5000]
    with DelayProxy([node.address for node in cluster.nodes]) as proxy:
        for node, address in zip(cluster.nodes, proxy.addresses):
            node.command += ["--advertise", address]
            node.restart()
        cluster.run_command("init", *INIT_OPTIONS)
        create_many_buckets(rpstore, cluster, routes)
        proxy.delay_seconds = 0.1

        def insert_with_new_client(route):
            with rpstore.Client(",".join(proxy.addresses), timeout=20) as client:
                insert_at_tail(rpstore, client, route)

        initial_count = cluster.sum_metrics()["rpstore_forwards_total"]
        with ThreadPoolExecutor(10) as executor:
            list(executor.map(insert_with_new_client, routes[::250]))
        forward_count = cluster.sum_metrics()["rpstore_forwards_total"] - initial_count
    # Each of the 20 inserts misses once, which needs at most two forwards.
    assert forward_count <= 4 * 20
