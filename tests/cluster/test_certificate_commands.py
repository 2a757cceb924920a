"""`rpstore cert issue` with an authority near or past its expiry."""

import subprocess
from pathlib import Path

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
