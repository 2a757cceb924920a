"""`rpstore cert revoke`, on nodes and gateways with TLS."""

import json
import subprocess
import threading
from pathlib import Path

import pytest

from gateway import run_gateway
from harness import Process, get_binary_path, issue_certificates, run_rpstore, wait_until
from previous_release import get_previous_binary_path, restart_with_binary
from record_files import scan_records
from test_tls import open_https_connection, send_https_request

PROPAGATION_SECONDS = 5
GATEWAY_OPTIONS = ["--gateway", "--hosts", "127.0.0.1"]


@pytest.fixture
def certificates(tmp_path: Path) -> dict[str, Path]:
    return issue_certificates(tmp_path, ["node", "admin", "writer", "reader"])


@pytest.fixture
def start_tls_cluster(start_cluster, certificates):
    return lambda **options: start_cluster(
        http=True, server_options=["--tls-dir", certificates["node"], "--threads", 2],
        client_options=["--tls-dir", certificates["admin"]], **options)


def issue_certificate(directory, output_name, role, *options):
    run_rpstore("cert", "issue", "--ca-dir", directory / "ca", "--role", role, "--name",
                f"test-{role}", "--out", directory / output_name, *options, check=True)
    return directory / output_name


def is_refused_as_revoked(node, tls_directory):
    result = run_rpstore("status", "--seeds", node.address, "--tls-dir", tls_directory)
    status, body = send_https_request(node, tls_directory, "GET", "/v1/records")
    return ("permission_denied" in result.stderr and "revoked" in result.stderr
            and status == 403 and "revoked" in body)


def get_http_status(connection):
    connection.request("GET", "/v1/records")
    with connection.getresponse() as response:
        response.read()
        return response.status


def list_revoked_names(cluster):
    result = json.loads(cluster.run_command("cert", "list-revoked", "--json").stdout)
    return [entry["name"] for entry in result["revoked"]]


def test_revocation_ends_open_connections_of_only_that_certificate(start_tls_cluster, certificates,
                                                                   tmp_path):
    cluster = start_tls_cluster(node_count=4)
    revoked = certificates["reader"]
    same_name = issue_certificate(tmp_path, "same-name", "reader")
    gateway_tls = issue_certificate(tmp_path, "gateway", "writer", *GATEWAY_OPTIONS)
    followers = [Process([get_binary_path(), "changes", "--route", "R1", "--follow",
                          "--cursor-file", f"{directory}.cursor", "--seeds", cluster.seeds,
                          "--tls-dir", directory], directory.with_suffix(".log"))
                 for directory in (revoked, same_name)]

    def put_and_await(value, readers):
        cluster.run_command("put", f"R1/2027-01-08T06:00:00.000000Z/{value}", value)
        wait_until(lambda: all(value in reader.read_log() for reader in readers), value, 20)

    try:
        with run_gateway(tmp_path, cluster.seeds, "--tls-dir", gateway_tls) as gateway:
            connections = [open_https_connection(server, revoked)
                           for server in (*cluster.nodes, gateway)]
            assert [get_http_status(connection) for connection in connections] == [200] * 5
            put_and_await("before-revocation", followers)

            output = cluster.run_command("cert", "revoke", revoked).stdout
            assert "test-reader" in output and "did not confirm" not in output
            assert [get_http_status(connection) for connection in connections[:4]] == [403] * 4
            put_and_await("after-revocation", followers[1:])
            wait_until(lambda: not followers[0].is_running(), "the follower exits",
                       PROPAGATION_SECONDS)
            assert "permission_denied" in followers[0].read_log()
            assert "after-revocation" not in followers[0].read_log()
            wait_until(lambda: get_http_status(connections[4]) == 403, "the gateway refuses",
                       PROPAGATION_SECONDS)
            assert send_https_request(gateway, same_name, "GET", "/v1/records")[0] == 200
    finally:
        for follower in followers:
            follower.kill()
    assert all(is_refused_as_revoked(node, revoked) for node in cluster.nodes)
    with run_gateway(tmp_path, cluster.seeds, "--tls-dir", gateway_tls) as gateway:
        assert send_https_request(gateway, revoked, "GET", "/v1/records")[0] == 403


def test_revocation_reaches_absent_nodes_and_survives_restarts(start_tls_cluster, certificates,
                                                               tmp_path):
    cluster = start_tls_cluster()
    absent_node = cluster.nodes[2]
    absent_node.kill()
    [copy_path] = (tmp_path / "ca/issued").glob("test-writer.*.crt")
    assert absent_node.address in cluster.run_command("cert", "revoke", copy_path).stdout
    for node in cluster.nodes[:2]:
        node.kill()
    cluster.nodes[0].start()  # It has no peer to learn from.
    assert is_refused_as_revoked(cluster.nodes[0], certificates["writer"])

    result = run_rpstore("cert", "revoke", certificates["reader"], "--seeds",
                         cluster.nodes[0].address, "--tls-dir", certificates["admin"])
    assert result.returncode != 0 and "repeat the command" in result.stderr
    absent_node.start()
    for node in absent_node, cluster.add_node():
        wait_until(lambda: is_refused_as_revoked(node, certificates["writer"]),
                   "the node refuses the certificate", PROPAGATION_SECONDS)
    assert "Already revoked" in cluster.run_command("cert", "revoke", copy_path).stdout
    assert sorted(list_revoked_names(cluster)) == ["test-reader", "test-writer"]


def test_operator_cannot_lock_out_itself_or_the_nodes(start_tls_cluster, certificates, tmp_path):
    cluster = start_tls_cluster()
    for path, reason in [(certificates["admin"], "another admin"),
                         (certificates["node"], "role node"), (tmp_path / "ca/ca.crt", "no role"),
                         (certificates["reader"] / "tls.key", "cannot read a certificate"),
                         (tmp_path / "missing", "cannot read a certificate")]:
        result = cluster.run_command("cert", "revoke", path, check=False)
        assert result.returncode == 2 and reason in result.stderr, result
    result = run_rpstore("cert", "revoke", certificates["reader"], "--seeds", cluster.seeds,
                         "--tls-dir", certificates["writer"])
    assert "permission_denied" in result.stderr
    assert list_revoked_names(cluster) == []
    successor = issue_certificate(tmp_path, "successor", "admin")
    run_rpstore("cert", "revoke", certificates["admin"], "--seeds", cluster.seeds,
                "--tls-dir", successor, check=True)
    assert all(is_refused_as_revoked(node, certificates["admin"]) for node in cluster.nodes)


def test_certificate_of_another_authority_is_refused(start_tls_cluster, certificates, tmp_path):
    cluster = start_tls_cluster()
    same_name = issue_certificates(tmp_path / "staging", ["reader"])["reader"]
    result = cluster.run_command("cert", "revoke", same_name, check=False)
    assert result.returncode == 2 and "no authority" in result.stderr, result
    assert list_revoked_names(cluster) == []
    with (certificates["admin"] / "ca.crt").open("a") as authorities:
        authorities.write((same_name / "ca.crt").read_text())
    cluster.run_command("cert", "revoke", same_name)
    assert list_revoked_names(cluster) == ["test-reader"]


def test_open_writer_is_refused_and_stores_nothing_more(start_tls_cluster, certificates):
    cluster = start_tls_cluster()
    directory = certificates["writer"]
    command = [get_binary_path(), "import", "-", "--format", "jsonl", "--seeds", cluster.seeds,
               "--tls-dir", directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as writer:
        print(json.dumps({"key": "before", "value": "v"}), file=writer.stdin, flush=True)
        wait_until(lambda: cluster.run_command("get", "before", check=False).returncode == 0,
                   "the first record is stored", 20)
        cluster.run_command("cert", "revoke", directory)
        _, errors = writer.communicate(json.dumps({"key": "after", "value": "v"}) + "\n", 20)
    assert "Stopped after 1 records" in errors
    assert "permission_denied" in errors and "revoked" in errors
    assert cluster.run_command("get", "after", check=False).returncode == 1


def test_gateway_without_current_list_refuses_requests(start_tls_cluster, certificates, tmp_path):
    cluster = start_tls_cluster()
    gateway_tls = issue_certificate(tmp_path, "gateway", "writer", *GATEWAY_OPTIONS)
    cluster.run_command("cert", "revoke", gateway_tls)
    with run_gateway(tmp_path, cluster.seeds, "--tls-dir", gateway_tls,
                     expected_log="revoked") as gateway:
        status, body = send_https_request(gateway, certificates["reader"], "GET", "/v1/records")
        assert status == 503 and "no current list" in body
        assert send_https_request(gateway, certificates["reader"], "GET", "/healthz")[0] == 200


def test_joining_node_executes_no_request_of_a_revoked_certificate(start_tls_cluster, certificates):
    cluster = start_tls_cluster()
    cluster.run_command("cert", "revoke", certificates["writer"])
    for seed in cluster.nodes:
        seed.pause()
    node = cluster.add_node()
    wait_until(lambda: "listens on" in node.log_path.read_text(), "the node has started")
    wait_until(lambda: run_rpstore("status", "--seeds", node.address, "--tls-dir",
                                   certificates["admin"]).returncode == 0, "the node answers")
    timer = threading.Timer(0.5, lambda: [seed.resume() for seed in cluster.nodes[:3]])
    timer.start()
    status, _ = send_https_request(node, certificates["writer"], "PUT", "/v1/record?key=key")
    timer.join()
    cluster.wait_until_healthy()
    assert status in (403, 503) and scan_records(cluster) == []
    assert is_refused_as_revoked(node, certificates["writer"])


def test_revocation_reaches_nodes_of_both_releases(start_tls_cluster, certificates):
    cluster = start_tls_cluster(binary_path=get_previous_binary_path())
    restart_with_binary(cluster, cluster.nodes[:1], get_binary_path())
    run_rpstore("cert", "revoke", certificates["reader"], "--seeds", cluster.nodes[0].address,
                "--tls-dir", certificates["admin"], check=True)
    assert all(is_refused_as_revoked(node, certificates["reader"]) for node in cluster.nodes)


def test_write_whose_rejected_handshake_is_slow_is_refused(start_tls_cluster, certificates):
    """The pause stands for the queue of handshakes that hundreds of revoked clients cause."""
    cluster = start_tls_cluster()
    cluster.run_command("cert", "revoke", certificates["writer"])
    node = cluster.nodes[0]
    node.pause()
    timer = threading.Timer(4, node.resume)
    timer.start()
    result = run_rpstore("put", "key", "value", "--seeds", node.address, "--timeout", "10s",
                         "--tls-dir", certificates["writer"])
    timer.join()
    assert "revoked" in result.stderr and scan_records(cluster) == []
    assert result.stderr.startswith("rpstore: permission_denied")
