"""`rpstore cert issue` with an authority near or past its expiry, or from another tool."""

import subprocess
from pathlib import Path

import pytest

from harness import run_rpstore


def test_expired_authority_issues_no_certificate(tmp_path: Path) -> None:
    authority = tmp_path / "ca"
    run_rpstore("cert", "create-ca", "--ca-dir", authority, check=True)
    subprocess.run(["openssl", "x509", "-in", "ca.crt", "-key", "ca.key", "-days", "-1",
                    "-out", "expired.crt"], cwd=authority, check=True)
    (authority / "expired.crt").rename(authority / "ca.crt")
    result = run_rpstore("cert", "issue", "--ca-dir", authority, "--out", tmp_path / "reader")
    assert result.returncode == 2 and "has expired" in result.stderr
    assert not (tmp_path / "reader").exists()


def test_authority_that_expires_before_the_certificate_is_reported(tmp_path: Path) -> None:
    run_rpstore("cert", "create-ca", "--ca-dir", tmp_path / "ca", "--days", 10, check=True)
    issue = ["cert", "issue", "--ca-dir", tmp_path / "ca", "--out"]
    assert "expires within" in run_rpstore(*issue, tmp_path / "long", check=True).stderr
    assert run_rpstore(*issue, tmp_path / "short", "--days", 10, check=True).stderr == ""


@pytest.mark.parametrize("key_options, signature_name", [
    (["ed25519"], "ED25519"),
    (["rsa:2048"], "sha256WithRSAEncryption"),
    (["ec", "-pkeyopt", "ec_paramgen_curve:P-256"], "ecdsa-with-SHA256"),
])
def test_authority_may_have_any_common_key_type(tmp_path: Path, key_options: list[str],
                                                signature_name: str) -> None:
    def run_openssl(*arguments: str) -> str:
        return subprocess.check_output(["openssl", *arguments], cwd=tmp_path, text=True)

    run_openssl("req", "-x509", "-newkey", *key_options, "-nodes", "-subj", "/CN=authority",
                "-keyout", "ca.key", "-out", "ca.crt")
    run_rpstore("cert", "issue", "--ca-dir", tmp_path, "--out", tmp_path / "reader", check=True)
    run_openssl("verify", "-CAfile", "ca.crt", "reader/tls.crt")
    assert signature_name in run_openssl("x509", "-text", "-in", "reader/tls.crt")
