"""The role insert-only, through the command line, a node's HTTP API and a gateway."""

import json
import re
from collections.abc import Iterator
from pathlib import Path

import pytest

from gateway import run_gateway
from harness import Cluster, issue_certificates, run_rpstore, wait_until
from test_tls import send_https_request

SECRET = "confidential"
STORED_KEY = "R1/2027-01-08T06:00:00.000000Z/P1"


@pytest.fixture(scope="module")
def certificates(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    return issue_certificates(tmp_path_factory.mktemp("certificates"),
                              ["node", "admin", "insert-only"])


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory: pytest.TempPathFactory,
                certificates: dict[str, Path]) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=4, http=True,
                 init_options=["--bucket-capacity", "256KiB"],
                 server_options=["--tls-dir", certificates["node"]],
                 client_options=["--tls-dir", certificates["admin"]]) as cluster:
        cluster.run_command("put", STORED_KEY, json.dumps({"note": SECRET}))
        yield cluster


def test_only_inserts_are_permitted_at_every_node(tls_cluster, certificates, tmp_path):
    refused_commands = [
        f"get {STORED_KEY}", "scan", "scan --route R1 --count",
        f"scan --route R1 --where note={SECRET}", "scan --route R1 --columns note",
        f"changes --route R1 --cursor-file {tmp_path}/cursor", f"backup {tmp_path}/backup",
        "status", "buckets", "config get", f"put {STORED_KEY} other", f"erase {STORED_KEY}",
        "erase-range --from a --to b", "config set replace-after 2m"]
    for node in tls_cluster.nodes:
        options = ["--seeds", node.address, "--tls-dir", certificates["insert-only"]]
        run_rpstore("insert", f"new/{node.address}", "value", *options, check=True)
        conflict = run_rpstore("insert", STORED_KEY, "other", *options)
        assert "already_exists" in conflict.stderr and SECRET not in conflict.stderr
        for command in refused_commands:
            result = run_rpstore(*command.split(), *options)
            assert result.returncode == 3 and "permission_denied" in result.stderr, result
            assert SECRET not in result.stdout + result.stderr
    assert tls_cluster.run_command("scan", "--prefix", "new/", "--count").stdout == "4\n"
    assert SECRET in tls_cluster.run_command("get", STORED_KEY).stdout


def test_bulk_loads_insert_but_do_not_overwrite(tls_cluster, certificates, tmp_path):
    options = ["--seeds", tls_cluster.seeds, "--tls-dir", certificates["insert-only"]]
    path = tmp_path / "records.jsonl"
    path.write_text("".join(json.dumps({"key": f"bulk/{index:06}", "value": "v" * 50}) + "\n"
                            for index in range(40000)))
    run_rpstore("import", path, *options, check=True)
    tls_cluster.run_command("backup", tmp_path / "backup")
    tls_cluster.run_command("erase-range", "--prefix", "bulk/", "--yes")
    for command in ["import", path], ["restore", tmp_path / "backup"]:
        assert "permission_denied" in run_rpstore(*command, "--overwrite", *options).stderr
    result = run_rpstore("restore", tmp_path / "backup", "--route", "bulk", *options)  # It reads.
    assert result.returncode == 3 and "permission_denied" in result.stderr
    assert tls_cluster.run_command("scan", "--prefix", "bulk/", "--count").stdout == "0\n"
    run_rpstore("restore", tmp_path / "backup", *options, check=True)
    assert tls_cluster.run_command("scan", "--prefix", "bulk/", "--count").stdout == "40000\n"


def check_http_is_insert_only(server, tls_directory):
    for request in [("POST", "/v1/record?key=http/a&deadline=2100-01-01T00:00:00Z", "v"),
                    ("POST", "/v1/records", json.dumps([{"key": "http/b", "value": "v"}])),
                    ("GET", "/healthz"), ("GET", "/openapi.yaml")]:
        assert send_https_request(server, tls_directory, *request)[0] == 200, request
    status, body = send_https_request(server, tls_directory, "POST",
                                      f"/v1/record?key={STORED_KEY}", "other")
    assert status == 409 and SECRET not in body
    for request in [("GET", f"/v1/record?key={STORED_KEY}"), ("GET", "/v1/records?route=R1"),
                    ("HEAD", f"/v1/record?key={STORED_KEY}"), ("GET", "/v1/changes?route=R1"),
                    ("GET", "/v1/records?route=R1&count=true"), ("GET", "/v1/status"),
                    ("GET", "/v1/buckets"), ("PUT", "/v1/record?key=http/a", "w"),
                    ("DELETE", "/v1/record?key=http/a"), ("DELETE", "/v1/records?from=a&to=b")]:
        assert send_https_request(server, tls_directory, *request)[0] == 403, request


def test_http_api_of_node_permits_only_inserts(tls_cluster, certificates):
    node, directory = tls_cluster.nodes[0], certificates["insert-only"]
    check_http_is_insert_only(node, directory)
    batch = json.dumps([{"operation": "put", "key": "http/a", "value": "w"}])
    for request in ("GET", "/metrics"), ("GET", "/"), ("POST", "/v1/records", batch):
        assert send_https_request(node, directory, *request)[0] == 403, request


@pytest.mark.parametrize("gateway_role, caller_role",
                         [("admin", "insert-only"), ("insert-only", "admin")])
def test_gateway_permits_only_inserts(tls_cluster, certificates, tmp_path, gateway_role,
                                      caller_role):
    run_rpstore("cert", "issue", "--ca-dir", certificates["node"].parent / "ca", "--role",
                gateway_role, "--gateway", "--hosts", "127.0.0.1", "--out", tmp_path / "tls",
                check=True)
    with run_gateway(tmp_path, tls_cluster.seeds, "--tls-dir", tmp_path / "tls") as gateway:
        check_http_is_insert_only(gateway, certificates[caller_role])


def test_resumed_session_stays_insert_only(tls_cluster, certificates):
    def count_resumed_handshakes():
        pattern = r'^rpstore_tls_handshakes_total\{[^}]*"resumed"[^}]*\} (\d+)'
        return sum(int(count) for node in tls_cluster.nodes for count in re.findall(
            pattern, send_https_request(node, certificates["admin"], "GET", "/metrics")[1], re.M))

    def has_resumed():
        for node in tls_cluster.nodes:
            options = ["--seeds", node.address, "--tls-dir", certificates["insert-only"]]
            run_rpstore("insert", "resumed", "x" * 8000, *options, check=True)
            assert "permission_denied" in run_rpstore("put", "resumed", "x" * 8000,
                                                      *options).stderr
        return count_resumed_handshakes() > initial_count

    initial_count = count_resumed_handshakes()
    wait_until(has_resumed, "a client resumes a session", 20)


def test_batch_outside_the_role_stores_none_of_its_inserts(tls_cluster, certificates, rpstore):
    inserts = [rpstore.Mutation.insert(f"denied/{index}", "v" * 200) for index in range(2000)]
    with rpstore.Client(tls_cluster.seeds, tls_dir=certificates["insert-only"]) as client:
        errors = client.write([rpstore.Mutation.erase("denied/old"), *inserts])
    assert set(map(type, errors)) == {rpstore.PermissionDeniedError}
    assert tls_cluster.run_command("scan", "--prefix", "denied/", "--count").stdout == "0\n"
