"""Mutual TLS and roles, with certificates from `rpstore cert`."""

import itertools
import json
import re
import shutil
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from harness import Cluster, issue_certificates, run_rpstore, wait_until

CLIENT_ROLES = ["reader", "inserter", "writer", "admin"]


@pytest.fixture(scope="module")
def certificates(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    return issue_certificates(tmp_path_factory.mktemp("certificates"), ["node", *CLIENT_ROLES])


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory: pytest.TempPathFactory,
                certificates: dict[str, Path]) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=4, http=True,
                 server_options=["--tls-dir", certificates["node"], "--threads", 2],
                 client_options=["--tls-dir", certificates["admin"]]) as cluster:
        yield cluster


@pytest.mark.parametrize("role, allowed_count", zip(CLIENT_ROLES, [2, 3, 5, 8]))
def test_role_limits_commands_at_every_node(tls_cluster: Cluster, certificates: dict[str, Path],
                                            role: str, allowed_count: int) -> None:
    """At least one of the four nodes has no replica of the key, and would forward the request."""
    commands = ["scan", "status", "insert new value", "put key value", "erase key",
                "erase-range --from a --to b", "config set replace-after 2m", "init"]
    for node in tls_cluster.nodes:
        for index, command in enumerate(commands):
            result = run_rpstore(*command.split(), "--seeds", node.address,
                                 "--tls-dir", certificates[role])
            expected = (0, False) if index < allowed_count else (3, True)
            assert (result.returncode, "permission_denied" in result.stderr) == expected, result


def test_erasure_by_time_needs_the_role_admin(tls_cluster: Cluster,
                                              certificates: dict[str, Path]) -> None:
    tls_cluster.run_command("put", "role/2027-01-08T06:00:00.000000Z/P1", "value")
    result = run_rpstore("erase-range", "--route", "role", "--until", "2028-01-01",
                         "--seeds", tls_cluster.seeds, "--tls-dir", certificates["writer"])
    assert result.returncode == 3 and "permission_denied" in result.stderr
    assert tls_cluster.run_command("scan", "--route", "role", "--count").stdout == "1\n"


def test_confirming_disks_needs_the_role_admin(tls_cluster: Cluster,
                                               certificates: dict[str, Path]) -> None:
    result = run_rpstore("node", "confirm-disks", "--seeds", tls_cluster.seeds,
                         "--tls-dir", certificates["writer"])
    assert result.returncode == 3 and "permission_denied" in result.stderr
    assert "admin" in result.stderr
    assert "0 restored, 0 waiting" in tls_cluster.run_command("node", "confirm-disks").stdout


def open_https_connection(node, tls_directory):
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
    return HTTPSConnection(node.http_address, context=context, timeout=60)


def send_https_request(node, tls_directory, method, target, body=None):
    connection = open_https_connection(node, tls_directory)
    connection.request(method, target, body)
    with connection.getresponse() as response:
        result = response.status, response.read().decode()
    connection.close()
    return result


@pytest.mark.parametrize("role, allowed_count", zip(CLIENT_ROLES, [1, 3, 7, 8]))
def test_role_limits_http_requests(tls_cluster, certificates, role, allowed_count):
    insert = {"key": f"http/{role}", "value": "v"}
    requests = [("GET", "/v1/records"),
                ("POST", "/v1/record?key=http/new", "v"),
                ("POST", "/v1/records", json.dumps([{"key": "http/new", "value": "v"}])),
                ("PUT", "/v1/record?key=http/old", "v"),
                ("DELETE", "/v1/record?key=http/old"),
                ("POST", "/v1/records", json.dumps([insert, {"operation": "put", **insert}])),
                ("POST", "/v1/records", json.dumps([insert, {"operation": "erase", "key": "k"}])),
                ("DELETE", "/v1/records?from=a&to=b")]
    node = tls_cluster.nodes[0]
    statuses = [send_https_request(node, certificates[role], *request)[0]
                for request in requests]
    assert statuses == [200] * allowed_count + [403] * (len(requests) - allowed_count)
    is_stored = tls_cluster.run_command("get", insert["key"], check=False).returncode == 0
    assert is_stored == (role in ("writer", "admin"))


def test_destructive_and_administrative_requests_are_logged(tls_cluster, certificates):
    tls_cluster.run_command("erase-range", "--from", "audit/a", "--to", "audit/b")
    tls_cluster.run_command("erase", "audit/line\nbreak")
    tls_cluster.run_command("config", "set", "replace-after", "3m")
    node = tls_cluster.nodes[0]
    send_https_request(node, certificates["writer"], "DELETE", "/v1/record?key=audit/c")
    send_https_request(node, certificates["admin"], "DELETE",
                       "/v1/records?from=audit/d&to=audit/e")
    lines = [line for node in tls_cluster.nodes for line in node.log_path.read_text().splitlines()]
    for role, request in [("admin", 'erase-range ["audit/a", "audit/b")'),
                          ("admin", r'erase "audit/line\nbreak"'), ("admin", "config-set {"),
                          ("writer", 'erase "audit/c"'),
                          ("admin", 'erase-range ["audit/d", "audit/e")')]:
        assert any(f'audit: certificate "test-{role}" ({role}) at 127.0.0.1:' in line
                   and f"requests {request}" in line for line in lines), request


def test_client_without_trusted_certificate_stores_nothing(tls_cluster: Cluster,
                                                           tmp_path: Path) -> None:
    foreign_options = ["--tls-dir", issue_certificates(tmp_path)["admin"]]
    options_by_reason: dict[str, list[object]] = {
        "certificate verify failed": foreign_options, "requires TLS": []}
    for reason, options in options_by_reason.items():
        result = run_rpstore("put", "untrusted", "value", "--seeds", tls_cluster.seeds, *options)
        assert result.returncode == 3
        assert "permission_denied" in result.stderr and reason in result.stderr
    assert tls_cluster.run_command("get", "untrusted", check=False).returncode == 1


def test_server_needs_node_certificate(certificates: dict[str, Path], tmp_path: Path) -> None:
    result = run_rpstore("server", "--data-dir", tmp_path, "--tls-dir", certificates["admin"])
    assert result.returncode == 2
    assert "needs the role node" in result.stderr


def test_certificates_pass_strict_validation(certificates: dict[str, Path]) -> None:
    directory = certificates["node"]
    subprocess.run(["openssl", "verify", "-x509_strict", "-purpose", "sslserver",
                    "-verify_ip", "127.0.0.1", "-CAfile", directory / "ca.crt",
                    directory / "tls.crt"], check=True)


@pytest.mark.parametrize("restarts", [True, False], ids=["restarts", "reload"])
def test_authority_is_replaced(start_cluster: Callable[..., Cluster], tmp_path: Path,
                               restarts: bool) -> None:
    current, replacement = issue_certificates(tmp_path / "a"), issue_certificates(tmp_path / "b")
    revoked_directory = current.pop("writer")
    cluster = start_cluster(server_options=["--tls-dir", current["node"]],
                            client_options=["--tls-dir", current["admin"]])
    both_authorities = "".join((directories["node"] / "ca.crt").read_text()
                               for directories in (current, replacement))
    for directory in [*current.values(), revoked_directory]:
        (directory / "ca.crt").write_text(both_authorities)
    for replaced_files in ["", "tls.crt tls.key", "ca.crt"]:
        for role, name in itertools.product(current, replaced_files.split()):
            shutil.copy(replacement[role] / name, current[role])
        time.sleep(1)  # A process looks for new files at most once a second.
        for node in cluster.nodes if restarts else []:
            cluster.run_command("node", "safe-to-stop", node.address, "--timeout", "2m")
            node.restart()
        cluster.run_command("put", "key", "value")
        # A node that is still starting would read half-copied files, and exit.
        cluster.wait_until_healthy()
    result = run_rpstore("get", "key", "--seeds", cluster.seeds, "--tls-dir", revoked_directory)
    assert "permission_denied" in result.stderr


def issue_short_certificate(authority: Path, directory: Path, expiry_time: int,
                            role: str = "node") -> None:
    """Replaces the certificate in `directory` by one of `role` that expires at `expiry_time`."""
    (authority / "index").touch()
    (authority / "ca.conf").write_text(
        "[ca]\ndefault_ca = ca\ndatabase = index\nnew_certs_dir = .\nrand_serial = yes\n"
        "default_md = sha256\npolicy = policy\n[policy]\norganizationalUnitName = supplied\n")
    end_date = time.strftime("%y%m%d%H%M%SZ", time.gmtime(expiry_time))
    for command in [f"req -new -key {directory}/tls.key -subj /OU={role} -out request",
                    "ca -batch -notext -config ca.conf -cert ca.crt -keyfile ca.key -in request "
                    f"-enddate {end_date} -out {directory}/tls.crt"]:
        subprocess.run(["openssl", *command.split()], cwd=authority, check=True)


def test_expired_client_loses_its_open_connections(rpstore, start_cluster, tmp_path):
    certificates = issue_certificates(tmp_path, ["node", "admin", "writer"])
    cluster = start_cluster(http=True, server_options=["--tls-dir", certificates["node"]],
                            client_options=["--tls-dir", certificates["admin"]])
    expiry_time = int(time.time()) + 10
    issue_short_certificate(tmp_path / "ca", certificates["writer"], expiry_time, "writer")
    connection = open_https_connection(cluster.nodes[0], certificates["writer"])

    def put_over_https():
        connection.request("PUT", "/v1/record?key=https", "value")
        with connection.getresponse() as response:
            response.read()
            return response.status

    with rpstore.Client(cluster.seeds, tls_dir=certificates["writer"]) as client:
        client.put("library", "before")
        assert put_over_https() == 200
        time.sleep(max(0, expiry_time + 1 - time.time()))
        with pytest.raises(rpstore.PermissionDeniedError):
            client.put("library", "after")
        with pytest.raises(rpstore.PermissionDeniedError):
            client.get("library")
    assert put_over_https() == 403
    assert cluster.run_command("get", "library").stdout == "before\n"


def test_client_resumes_at_every_node_until_its_certificate_expires(rpstore, start_cluster,
                                                                    tmp_path):
    certificates = issue_certificates(tmp_path, ["node", "admin", "writer"])
    cluster = start_cluster(http=True, server_options=["--tls-dir", certificates["node"]],
                            client_options=["--tls-dir", certificates["admin"]])
    expiry_time = int(time.time()) + 15
    issue_short_certificate(tmp_path / "ca", certificates["writer"], expiry_time, "writer")

    def count_resumptions(node):
        _, metrics = send_https_request(node, certificates["admin"], "GET", "/metrics")
        return float(re.search(r'^rpstore_tls_handshakes_total.*"resumed"\S* (.+)', metrics,
                               re.M)[1])

    def has_every_node_resumed():
        for node in cluster.nodes:
            with rpstore.Client(node.address, tls_dir=certificates["writer"]) as client:
                client.put("key", "before")
                client.get("key")  # It connects to the other replicas.
        return all(map(count_resumptions, cluster.nodes))

    wait_until(has_every_node_resumed, "every node has resumed a session", timeout_seconds=12)
    with rpstore.Client(cluster.nodes[0].address, tls_dir=certificates["writer"]) as client:
        client.put("key", "before")
        time.sleep(max(0, expiry_time + 1 - time.time()))
        with pytest.raises(rpstore.PermissionDeniedError):
            client.put("key", "after")
    assert cluster.run_command("get", "key").stdout == "before\n"


def test_leader_with_expired_certificate_fails_over_until_renewed(start_cluster, tmp_path):
    certificates = issue_certificates(tmp_path)
    cluster = start_cluster(http=True, server_options=["--tls-dir", certificates["node"]],
                            client_options=["--tls-dir", certificates["admin"]])
    for node in cluster.nodes:
        own_directory = shutil.copytree(certificates["node"], tmp_path / f"node{node.index}")
        node.command[node.command.index(certificates["node"])] = own_directory
        node.restart()
    cluster.wait_until_healthy()
    leader = cluster.find_replicas("key")[0]
    leader_directory, expiry_time = tmp_path / f"node{leader.index}", int(time.time()) + 6
    issue_short_certificate(tmp_path / "ca", leader_directory, expiry_time)

    def is_expiry_exported():
        _, metrics = send_https_request(leader, certificates["reader"], "GET", "/metrics")
        value = re.search(r"^rpstore_certificate_expiry_timestamp_seconds\S* (.+)", metrics, re.M)
        return float(value[1]) == expiry_time

    wait_until(is_expiry_exported, "the metric has the new expiry time")
    wait_until(lambda: "has expired" in leader.log_path.read_text(), "the certificate has expired")
    for index in range(15):
        cluster.run_command("put", "key", index)
        assert cluster.run_command("get", "key").stdout == f"{index}\n"
    assert not cluster.is_healthy()
    shutil.copy(certificates["node"] / "tls.crt", leader_directory)
    cluster.wait_until_healthy()
