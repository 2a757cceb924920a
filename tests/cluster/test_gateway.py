"""`rpstore gateway`, public URLs, and the compression of HTTP responses."""

import configparser
import gzip
import json
import random
import signal
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path

import pytest

from gateway import run_gateway
from harness import issue_certificates, run_rpstore, wait_until
from record_files import import_records
from test_resource_limits import measure_peak_resident_bytes

PACKAGING_DIRECTORY = Path(__file__).resolve().parents[2] / "packaging"
PUBLIC_URLS = "https://Scans.example:443/depot/scans/,http://board.example:9000"


def send_request(server, target, method="GET", body=None, headers=(), context=None):
    connection = (HTTPSConnection(server.http_address, timeout=60, context=context) if context
                  else HTTPConnection(server.http_address, timeout=60))
    connection.request(method, target, body, dict(headers))
    with connection.getresponse() as response:
        response.content = response.read()
    connection.close()
    return response


@pytest.fixture(scope="module")
def gateway(shared_cluster, tmp_path_factory):
    with run_gateway(tmp_path_factory.mktemp("gateway"), shared_cluster.seeds,
                     "--public-urls", PUBLIC_URLS) as running_gateway:
        yield running_gateway


def test_gateway_serves_the_api_without_joining(shared_cluster, gateway):
    target = "/v1/record?key=gateway&deadline=2100-01-01T00:00:00Z"
    assert send_request(gateway, target, "PUT", "value").status == 200
    for target in "/v1/records?prefix=gateway", "/v1/changes?prefix=gateway":
        assert json.loads(send_request(gateway, target).content)["records"] == [
            {"key": "gateway", "value": "value"}]
    assert len(json.loads(send_request(gateway, "/v1/status").content)["nodes"]) == 3
    metrics = send_request(gateway, "/metrics").content.decode()
    assert "\nrpstore_gateway_ready 1" in metrics
    assert 'rpstore_http_request_duration_seconds_count{kind="write"} 1' in metrics


def test_gateway_is_ready_only_while_an_initialized_cluster_answers(start_cluster, tmp_path):
    cluster = start_cluster(initialize=False)
    with run_gateway(tmp_path, cluster.seeds, expected_log="not initialized") as gateway:
        def wait_for_readiness(status):
            wait_until(lambda: send_request(gateway, "/readyz").status == status,
                       f"/readyz is {status}")
            assert send_request(gateway, "/healthz").status == 200

        wait_for_readiness(503)
        cluster.run_command("init")
        wait_for_readiness(200)
        cluster.wait_until_healthy()
        cluster.nodes[0].kill()
        assert send_request(gateway, "/v1/record?key=a", "PUT", "value").status == 200
        for node in cluster.nodes[1:]:
            node.kill()
        wait_for_readiness(503)


def test_gateway_answers_a_running_request_before_it_stops(cluster, tmp_path):
    with run_gateway(tmp_path, cluster.seeds) as gateway:
        idle, busy = (HTTPConnection(gateway.http_address, timeout=20) for _ in range(2))
        idle.connect()
        for node in cluster.nodes:
            node.pause()
        busy.request("PUT", "/v1/record?key=a", "value")
        # One thread serves all connections in order, so it has then read the PUT.
        assert send_request(gateway, "/healthz").status == 200
        gateway.process.send_signal(signal.SIGTERM)
        assert idle.sock.recv(1) == b""
        with pytest.raises(ConnectionRefusedError):
            send_request(gateway, "/healthz")
        for node in cluster.nodes:
            node.resume()
        response = busy.getresponse()
        assert (response.status, response.getheader("Connection")) == (200, "close")
        gateway.process.wait_for_success(5)


def test_request_needs_the_role_of_both_caller_and_gateway(start_cluster, tmp_path):
    directories = issue_certificates(tmp_path, ["node", "admin", "writer", "inserter", "reader"])
    cluster = start_cluster(server_options=["--tls-dir", directories["node"]],
                            client_options=["--tls-dir", directories["admin"]])

    def create_context(role):
        context = ssl.create_default_context(cafile=tmp_path / "ca/ca.crt")
        if role:
            context.load_cert_chain(directories[role] / "tls.crt", directories[role] / "tls.key")
        return context

    roles = ["reader", "inserter", "writer", "admin"]
    requests = [("reader", "/v1/records?prefix=a", "GET", None),
                ("inserter", "/v1/record?key=a", "POST", "value"),
                ("writer", "/v1/record?key=b", "PUT", "value"),
                ("writer", "/v1/record?key=b", "DELETE", None),
                ("admin", "/v1/records?from=b&to=c", "DELETE", None)]
    for gateway_role in "reader", "admin":
        directory = tmp_path / f"gateway-{gateway_role}"
        run_rpstore("cert", "issue", "--ca-dir", tmp_path / "ca", "--role", gateway_role,
                    "--gateway", "--hosts", "127.0.0.1", "--out", directory, check=True)
        with run_gateway(tmp_path, cluster.seeds, "--tls-dir", directory) as gateway:
            for role in roles:
                context = create_context(role)
                granted_index = min(roles.index(role), roles.index(gateway_role))
                for required_role, *request in requests:
                    expected = 200 if granted_index >= roles.index(required_role) else 403
                    assert send_request(gateway, *request, context=context).status == expected
                batch = json.dumps([{"operation": "put", "key": role + gateway_role, "value": 1}])
                assert send_request(gateway, "/v1/records", "POST", batch, context=context
                                    ).status == (200 if granted_index >= 2 else 403)
                stored = send_request(gateway, f"/v1/record?key={role}{gateway_role}",
                                      context=context)
                assert stored.status == (200 if granted_index >= roles.index("writer") else 404)
            for context in create_context(None), None:
                with pytest.raises(OSError):
                    send_request(gateway, "/v1/records?prefix=a", context=context)
            wait_until(lambda: 'audit: certificate "test-admin"' in gateway.process.read_log(),
                       "the gateway logs the caller of the erasure")
    result = run_rpstore("gateway", "--tls-dir", directories["admin"])
    assert result.returncode == 2 and "--hosts" in result.stderr


@pytest.mark.parametrize("options, expected_text", [
    (["--http", "0.0.0.0:8300"], "give --tls-dir"),
    (["--memory-limit", "1MiB"], "the minimum is 256"),
    (["--public-urls", "scans.example"], "is not of the form"),
    (["--public-urls", "https://*.example"], "is not of the form"),
    (["--public-urls", "https://scans.example//other.example"], "is not of the form"),
    (["--public-urls", "https://scans.example/v1/"], "would hide /v1"),
    (["--config", PACKAGING_DIRECTORY / "rpstore.toml"], "`rpstore gateway --help` lists")])
def test_invalid_options_are_refused(options, expected_text):
    result = run_rpstore("gateway", *options)
    assert result.returncode == 2 and expected_text in result.stderr


def test_packaged_configuration_is_valid(shared_cluster, tmp_path):
    unit = configparser.ConfigParser()
    unit.read(PACKAGING_DIRECTORY / "rpstore-gateway.service")
    assert unit["Service"]["ExecStart"].endswith("gateway --config /etc/rpstore/gateway.toml")
    config_path = tmp_path / "gateway.toml"
    config_path.write_text(
        (PACKAGING_DIRECTORY / "gateway.toml").read_text().replace("# public-urls", "public-urls"))
    with run_gateway(tmp_path, shared_cluster.seeds, "--config", config_path) as gateway:
        assert send_request(gateway, "/scans/", headers={"Host": "example.com"}).status == 200


@pytest.mark.parametrize("headers, expected_status", [
    ({"Host": "scans.example"}, 200),
    ({"Host": "BOARD.example:9000", "Origin": "http://board.example:9000"}, 200),
    ({"Origin": "https://scans.example", "Sec-Fetch-Site": "same-origin"}, 200),
    ({"Referer": "https://scans.example/depot/scans/"}, 200),
    ({"Origin": "http://scans.example"}, 403),
    ({"Origin": "http://board.example:9001"}, 403),
    ({"Origin": "https://scans.example.other.example"}, 403),
    ({"Origin": "https://scans.example", "Sec-Fetch-Site": "cross-site"}, 403),
    ({"Host": "scans.example", "Origin": "https://other.example"}, 403),
    ({"Host": "scans.example", "Sec-Fetch-Site": "same-site"}, 403),
    ({"Host": "scans.example", "User-Agent": "Mozilla/5.0", "Accept-Language": "en"}, 403),
    ({"Host": "other.example", "X-Forwarded-Host": "scans.example"}, 403)])
def test_public_urls_admit_no_other_origin(gateway, headers, expected_status):
    for prefix in "", "/depot/scans":
        response = send_request(gateway, f"{prefix}/v1/records?prefix=a", headers=headers)
        assert response.status == expected_status


def test_prefix_without_a_slash_redirects_to_the_dashboard(gateway):
    response = send_request(gateway, "/depot/scans?route=R17")
    assert (response.status, response.getheader("Location")) == (308, "/depot/scans/?route=R17")
    assert send_request(gateway, "/depot/scansv1/status").status == 400


def test_node_serves_a_proxy(start_cluster):
    [node, *_] = start_cluster(http=True, server_options=["--public-urls", PUBLIC_URLS]).nodes
    for target in "/depot/scans/", "/metrics", "/v1/status":
        assert send_request(node, target, headers={"Host": "scans.example"}).status == 200
        assert send_request(node, target, headers={"Host": "other.example"}).status == 403
    # A proxy that rewrites Host needs no option, since only scripts are requested with an Origin.
    headers = {"Origin": "http://other.example"}
    assert send_request(node, "/dashboard.js", headers=headers).status == 200
    assert send_request(node, "/metrics", headers=headers).status == 403


@pytest.mark.parametrize("accept_encoding, expected_coding", [
    ("gzip, deflate, br, zstd", "zstd"), ("deflate, GZIP", "gzip"), ("br", None), ("", None),
    ("zstd;q=0.5, gzip", "gzip"), ("zstd; q=0,gzip;q=0.1", "gzip"), ("gzip;q=0", None),
    ("gzip;q=0.5, identity", None), ("gzip;q=x", None), ("gzip;q=nan", None), (';"=,', None)])
def test_coding_follows_accept_encoding(gateway, accept_encoding, expected_coding):
    response = send_request(gateway, "/openapi.yaml", headers={"Accept-Encoding": accept_encoding})
    assert (response.status, response.getheader("Content-Encoding")) == (200, expected_coding)


def test_node_gzips_a_large_result_for_a_nearby_caller_only_if_it_insists(start_cluster):
    cluster = start_cluster(http=True)
    import_records(cluster, [{"key": "nearby/1", "value": "x" * 500_000}])

    def get_coding(accept_encoding, target="/v1/records?prefix=nearby/"):
        response = send_request(cluster.nodes[0], target,
                                headers={"Accept-Encoding": accept_encoding})
        assert response.status == 200
        return response.getheader("Content-Encoding")

    # A preemption can lengthen a single handshake.
    assert None in [get_coding("gzip, deflate") for _ in range(3)]
    assert get_coding("gzip, identity;q=0") == "gzip"
    assert get_coding("gzip, zstd") == "zstd"
    assert get_coding("gzip", "/") == "gzip"


def test_compressed_bodies_equal_the_plain_ones(shared_cluster, gateway):
    generator = random.Random(1)
    import_records(shared_cluster, [
        {"key": f"coded/{index:04}",
         "value": generator.choice([generator.randbytes(size).hex(), "é\"" * size])}
        for index in range(1500) for size in [int(2 ** generator.uniform(0, 14))]])

    def check_scan(target):
        expected = send_request(gateway, target).content
        connection = HTTPConnection(gateway.http_address, timeout=60)
        for _ in range(2):  # The connection stays usable.
            connection.request("GET", target, headers={"Accept-Encoding": "gzip"})
            compressed = connection.getresponse().read()
            assert gzip.decompress(compressed) == expected and len(compressed) < len(expected)
        connection.close()
        result = subprocess.run(
            ["curl", "--silent", "--noproxy", "*", "--compressed", "--dump-header", "/dev/stderr",
             f"http://{gateway.http_address}{target}"], capture_output=True, check=True)
        assert result.stdout == expected and b"Content-Encoding: zstd" in result.stderr

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(check_scan, [
            f"/v1/records?prefix=coded/&limit={limit}&{options}"
            for limit in [1500, *generator.sample(range(20, 1500), 3)]
            for options in ["format=json", "format=csv", "columns=key,value"]]))


@pytest.mark.parametrize("request_line", ["GET / HTTP/1.0", "HEAD / HTTP/1.1"])
def test_response_without_chunks_keeps_its_length(gateway, request_line):
    host, _, port = gateway.http_address.partition(":")
    with socket.create_connection((host, int(port)), timeout=20) as connection:
        connection.sendall(
            f"{request_line}\r\nAccept-Encoding: gzip\r\nConnection: close\r\n\r\n".encode())
        response = connection.makefile().read()
    assert "Content-Length" in response and "Content-Encoding" not in response


def test_abandoned_compressed_download_releases_its_memory(shared_cluster, tmp_path):
    generator = random.Random(2)
    import_records(shared_cluster, [
        {"key": f"abandoned/{index}", "value": generator.randbytes(50_000).hex()}
        for index in range(100)])
    with run_gateway(tmp_path, shared_cluster.seeds, "--memory-limit", "256MiB") as gateway:
        for coding in ["gzip", "zstd"] * 10:  # Together over twice the memory for bodies.
            connection = HTTPConnection(gateway.http_address, timeout=20)
            connection.request("GET", "/v1/records?prefix=abandoned/",
                               headers={"Accept-Encoding": coding})
            with connection.getresponse() as response:
                assert (response.status, response.getheader("Content-Encoding")) == (200, coding)
            connection.close()
        gateway.process.send_signal(signal.SIGTERM)
        gateway.process.wait_for_success(5)


def test_gateway_keeps_its_memory_limit_over_different_large_queries(start_cluster, tmp_path):
    cluster = start_cluster()
    generator = random.Random(3)
    import_records(cluster, [
        {"key": f"large/{index}", "value": json.dumps({"text": generator.randbytes(400_000).hex()})}
        for index in range(100)])
    import_records(cluster, [
        {"key": f"sparse/{index}",
         "value": json.dumps({f"m{generator.randrange(10**6)}": 1 for _ in range(20)})}
        for index in range(100_000)])
    with run_gateway(tmp_path, cluster.seeds, "--memory-limit", "256MiB") as gateway:
        with ThreadPoolExecutor(4) as pool:
            for query, expected_status in [("prefix=large/&group_by=text", 400),
                                           ("prefix=sparse/", 200),
                                           ("prefix=sparse/&columns=all", 400)] * 2:
                responses = pool.map(send_request, [gateway] * 4, [f"/v1/records?{query}"] * 4)
                assert [response.status for response in responses] == [expected_status] * 4
        assert measure_peak_resident_bytes(gateway) < 256 << 20
