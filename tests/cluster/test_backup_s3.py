"""Backups in S3, against SeaweedFS."""

import collections
import itertools
import os
import shutil
import ssl
import subprocess
import threading

import pytest

from harness import NamespaceNetwork, get_binary_path, run_rpstore
from record_files import import_records, make_records, scan_records
from s3_server import (ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, WEED_PATH, FaultProxy,
                       run_seaweedfs)
from test_backup_chains import erase_all, list_points, make_route_records

pytestmark = [
    pytest.mark.xdist_group("s3"),
    pytest.mark.skipif(not WEED_PATH.exists() and not shutil.which("micromamba"),
                       reason="`make build/seaweedfs` needs micromamba to install SeaweedFS")]


@pytest.fixture(scope="module")
def s3_port(tmp_path_factory):
    with run_seaweedfs(tmp_path_factory.mktemp("s3")) as port:
        yield port


@pytest.fixture(autouse=True)
def proxy(s3_port, monkeypatch):
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    with FaultProxy(s3_port) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)
        yield server
        server.shutdown()


def test_sharded_chain_is_restored(cluster, s3_port, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{s3_port}")
    monkeypatch.setenv("AWS_REGION", "eu-central-1")
    target = f"s3://{BUCKET}/scans & more/größe+1"
    states = []
    for name in "ab":
        import_records(cluster, make_route_records(name, 3000))
        cluster.run_command("erase-range", "--prefix", f"R17/a000{len(states)}")
        for index in range(2):
            cluster.run_command("backup", target, "--shard", f"{index}/2", "--incremental")
        states.append(scan_records(cluster))
    erase_all(cluster)
    cluster.run_command("restore", target, "--route", "R17", "--as-of", list_points(target)[0][1])
    assert scan_records(cluster) == [record for record in states[0]
                                     if record["key"].startswith("R17/")]
    erase_all(cluster)
    cluster.run_command("restore", target)
    assert scan_records(cluster) == states[1]


def test_failed_requests_are_retried(cluster, proxy):
    faults = itertools.cycle(["refuse", "cut_request", "cut_response"])
    request_counts = collections.Counter()

    def fail_every_other_attempt(method, path):
        request_counts[method, path] += 1
        return next(faults) if request_counts[method, path] % 2 else None

    proxy.choose_fault = fail_every_other_attempt
    records = make_route_records("a")
    import_records(cluster, records)
    cluster.run_command("backup", f"s3://{BUCKET}/retried", "--part-size", "32KiB")
    erase_all(cluster)
    cluster.run_command("restore", f"s3://{BUCKET}/retried")
    assert scan_records(cluster) == records and len(request_counts) > 10


def test_failed_and_killed_uploads_add_no_point(cluster, proxy, monkeypatch):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "2")
    target = f"s3://{BUCKET}/interrupted"
    command = ["backup", target, "--incremental", "--part-size", "32KiB"]
    import_records(cluster, make_records("first/", 100))
    cluster.run_command(*command)
    import_records(cluster, make_route_records("a"))
    for suffix, fault in ("03.rpbackup", "cut_request"), (".rprun", "cut_request"):
        proxy.choose_fault = lambda method, path: (
            fault if method == "PUT" and path.endswith(suffix) else None)
        result = cluster.run_command(*command, check=False)
        assert result.returncode == 3 and suffix in result.stderr

    upload_started, backup_killed = threading.Event(), threading.Event()

    def hold_upload(method, path):
        if path.endswith("03.rpbackup"):
            upload_started.set()
            backup_killed.wait(60)
            return "cut_request"

    proxy.choose_fault = hold_upload
    backup = cluster.start_command(*command)
    assert upload_started.wait(60)
    backup.kill()
    backup_killed.set()
    proxy.choose_fault = lambda method, path: None
    assert "point 1 " in cluster.run_command("restore", target, "--verify-only").stdout
    assert "Point 2 is complete" in cluster.run_command(*command).stdout
    state = scan_records(cluster)
    erase_all(cluster)
    cluster.run_command("restore", target)
    assert scan_records(cluster) == state


def test_corrupted_upload_is_refused(shared_cluster, proxy, monkeypatch):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "2")
    proxy.choose_fault = lambda method, path: "corrupt"
    target = f"s3://{BUCKET}/corrupted"
    assert shared_cluster.run_command("backup", target, check=False).returncode != 0
    assert "holds no backup" in run_rpstore("list-backups", target).stderr


@pytest.mark.parametrize("error_code", ["ExpiredToken", "OperationAborted"])
def test_refused_read_is_no_damage(shared_cluster, proxy, error_code):
    target = f"s3://{BUCKET}/{error_code}"
    shared_cluster.run_command("backup", target)
    proxy.choose_fault = lambda method, path: error_code if path.endswith(".rprun") else None
    for result in (run_rpstore("list-backups", target),
                   shared_cluster.run_command("restore", target, "--verify-only", check=False),
                   shared_cluster.run_command("backup", target, "--incremental", check=False)):
        assert result.returncode == 3 and "damaged" not in result.stdout + result.stderr


def test_increment_follows_archived_parts(shared_cluster, proxy):
    target = f"s3://{BUCKET}/archived"
    shared_cluster.run_command("backup", target)
    proxy.choose_fault = lambda method, path: (
        "forbid" if method == "GET" and path.endswith(".rpbackup") else None)
    result = shared_cluster.run_command("backup", target, "--incremental")
    assert "incremental" in result.stdout and "not verified" in result.stderr


def test_run_that_no_listing_shows_fails(shared_cluster):
    """SeaweedFS stores a backslash as a slash."""
    result = shared_cluster.run_command("backup", f"s3://{BUCKET}/back\\slash", check=False)
    assert result.returncode == 3 and "lacks the marker" in result.stderr


def test_listing_of_several_pages_is_whole(shared_cluster, s3_port):
    target = f"s3://{BUCKET}/long"
    shared_cluster.run_command("backup", target)
    subprocess.run(["curl", "--silent", "--fail", "--request", "PUT", "--data", "", "--parallel",
                    "--aws-sigv4", "aws:amz:us-east-1:s3",
                    "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}",
                    f"http://127.0.0.1:{s3_port}/{BUCKET}/long/runs/0-other[1-1100]"], check=True)
    assert [point[5] for point in list_points(target)] == ["complete"]


def test_wrong_settings_are_named(proxy, monkeypatch):
    def list_backups(bucket=BUCKET):
        result = run_rpstore("list-backups", f"s3://{bucket}/absent")
        return result.returncode, result.stderr

    status, message = list_backups("no-such-bucket")
    assert status == 2 and "NoSuchBucket" in message
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong secret")
    status, message = list_backups()
    assert status == 3 and "SignatureDoesNotMatch" in message and "wrong secret" not in message
    monkeypatch.setenv("AWS_SESSION_TOKEN", "token")
    list_backups()
    assert proxy.last_headers["x-amz-security-token"] == "token"
    assert "x-amz-security-token" in proxy.last_headers["authorization"]
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    proxy.last_headers = {}
    status, message = list_backups()
    assert status == 2 and "AWS_SECRET_ACCESS_KEY" in message and not proxy.last_headers


def test_https_needs_a_trusted_certificate(shared_cluster, s3_port, tmp_path, monkeypatch):
    certificate_path, key_path = tmp_path / "server.crt", tmp_path / "server.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=s3",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key_path,
                    "-out", certificate_path], check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate_path, key_path)
    with FaultProxy(s3_port, tls) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{server.server_port}")
        result = shared_cluster.run_command("backup", f"s3://{BUCKET}/tls", check=False)
        assert result.returncode == 2 and "certificate" in result.stderr
        monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_path))
        shared_cluster.run_command("backup", f"s3://{BUCKET}/tls")
        assert [point[5] for point in list_points(f"s3://{BUCKET}/tls")] == ["complete"]
        if not NamespaceNetwork.is_permitted():
            pytest.skip("the rest needs user namespaces")

        # The system trusts the server's certificate, and the bundle only another one.
        subprocess.run(["openssl", "rehash", tmp_path], check=True)
        subprocess.run(["openssl", "req", "-x509", "-key", key_path, "-subj", "/CN=other",
                        "-out", tmp_path / "other.pem"], check=True)
        monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "other.pem"))
        listing = subprocess.run(
            ["unshare", "--map-root-user", "--mount", "sh", "-c",
             'mount --bind "$0" /etc/ssl/certs && exec "$@"', tmp_path, get_binary_path(),
             "list-backups", f"s3://{BUCKET}/tls"], capture_output=True, text=True)
        assert listing.returncode == 2 and "certificate" in listing.stderr
        server.shutdown()
