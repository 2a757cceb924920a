"""A gateway's certificates and contacts while the cluster changes, and the size of a header."""

import shutil
import socket
import subprocess
import time
from contextlib import ExitStack

import pytest

from gateway import run_gateway
from harness import (CLIENTS, NamespaceNetwork, Process, get_binary_path, issue_certificates,
                     wait_until)
from test_gateway import send_request
from test_revocation import GATEWAY_OPTIONS, get_http_status, issue_certificate
from test_tls import open_https_connection, send_https_request


@pytest.fixture
def certificates(tmp_path):
    directories = issue_certificates(tmp_path)
    directories["gateway"] = issue_certificate(tmp_path, "gateway", "writer", *GATEWAY_OPTIONS)
    return directories


def start_tls_cluster(start_cluster, certificates, **options):
    return start_cluster(server_options=["--tls-dir", certificates["node"]],
                         client_options=["--tls-dir", certificates["admin"]], **options)


@pytest.mark.skipif(not NamespaceNetwork.is_permitted(), reason="requires user namespaces")
def test_gateway_learns_a_revocation_that_its_seed_has_missed(start_cluster, certificates,
                                                              tmp_path):
    network = NamespaceNetwork()
    cluster = start_tls_cluster(start_cluster, certificates, network=network)
    reader = certificates["reader"]

    def get_status_code():
        return subprocess.run(
            [*network.get_wrapper(CLIENTS), "curl", "--silent", "--noproxy", "*", "--output",
             tmp_path / "body", "--write-out", "%{http_code}", "--cacert", reader / "ca.crt",
             "--cert", reader / "tls.crt", "--key", reader / "tls.key",
             "https://127.0.0.1:8300/v1/record?key=a"], capture_output=True, text=True).stdout

    with ExitStack() as stack:
        gateway = Process([get_binary_path(), "gateway", "--seeds", cluster.nodes[0].address,
                           "--tls-dir", certificates["gateway"]], tmp_path / "gateway.log", (),
                          network.get_wrapper(CLIENTS))
        stack.callback(gateway.kill)
        wait_until(lambda: get_status_code() == "404", "the gateway serves")
        network.partition([0], [1, 2])
        cluster.run_command("cert", "revoke", reader, "--seeds", cluster.nodes[1].address,
                            "--timeout", "10s")
        wait_until(lambda: get_status_code() == "403", "the gateway refuses the certificate", 30)


def test_idle_gateway_outlasts_its_only_seed(cluster, tmp_path):
    with run_gateway(tmp_path, cluster.nodes[0].address) as gateway:
        cluster.nodes[0].kill()
        time.sleep(8)  # Exceeds the timeout of a probe.
        assert send_request(gateway, "/readyz").status == 200
        assert send_request(gateway, "/v1/record?key=a", "PUT", "value").status == 200


def test_open_connection_ends_with_the_trust_in_its_authority(start_cluster, certificates,
                                                              tmp_path):
    other_reader = issue_certificates(tmp_path / "other", ["reader"])["reader"]
    authority_path = certificates["gateway"] / "ca.crt"
    authority = authority_path.read_text()
    both_authorities = authority + (other_reader / "ca.crt").read_text()
    for path in authority_path, other_reader / "ca.crt":
        path.write_text(both_authorities)
    cluster = start_tls_cluster(start_cluster, certificates)
    with run_gateway(tmp_path, cluster.seeds, "--tls-dir", certificates["gateway"]) as gateway:
        kept, ended = (open_https_connection(gateway, directory)
                       for directory in (certificates["reader"], other_reader))
        assert get_http_status(kept) == get_http_status(ended) == 200
        authority_path.write_text(authority)
        wait_until(lambda: get_http_status(ended) == 403, "the connection is refused", 20)
        assert get_http_status(kept) == 200


def test_gateway_ignores_a_renewal_that_cannot_serve(start_cluster, certificates, tmp_path):
    cluster = start_tls_cluster(start_cluster, certificates)
    with run_gateway(tmp_path, cluster.seeds, "--tls-dir", certificates["gateway"]) as gateway:
        shutil.copytree(certificates["writer"], certificates["gateway"], dirs_exist_ok=True)

        def has_refused_renewal():
            assert send_https_request(gateway, certificates["reader"], "GET", "/healthz")[0] == 200
            return "does not allow serverAuth" in gateway.process.read_log()

        wait_until(has_refused_renewal, "the gateway has refused the files", 20)


def test_header_limit_covers_the_sum_of_its_pieces(shared_cluster):
    host, port = shared_cluster.nodes[0].http_address.split(":")
    with socket.create_connection((host, int(port)), timeout=20) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nX")
        for _ in range(200):  # Each piece ends one byte into a field.
            time.sleep(0.005)
            connection.sendall(b": " + b"v" * 251 + b"\r\nX")
        connection.sendall(b": 1\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 400")
