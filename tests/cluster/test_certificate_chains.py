"""Certificates from another tool, with several authorities above them."""

import subprocess
import time
from pathlib import Path

import pytest

from harness import wait_until

DAY_SECONDS = 86400
OPENSSL_CONFIG = """
[ca]
default_ca = ca
database = index
new_certs_dir = .
rand_serial = yes
unique_subject = no
default_md = sha256
policy = policy
[policy]
commonName = supplied
organizationalUnitName = optional
[authority]
basicConstraints = critical, CA:TRUE
[holder]
basicConstraints = CA:FALSE
"""


class Pki:
    """Issues certificates in `directory`. Those with one name share their key and subject."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        (directory / "index").touch()
        (directory / "ca.conf").write_text(OPENSSL_CONFIG)

    def _run_openssl(self, command: str) -> str:
        return subprocess.run(["openssl", *command.split()], cwd=self._directory, check=True,
                              capture_output=True, text=True).stdout

    def issue_certificate(self, name: str, issuer: str = "", role: str = "",
                          lifetime_seconds: int = DAY_SECONDS) -> str:
        if not (self._directory / f"{name}.key").exists():
            self._run_openssl(f"req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
                              f"-keyout {name}.key -out {name}.request "
                              f"-subj /CN={name}{f'/OU={role}' if role else ''}")
        signer = f"-cert {issuer}.crt -keyfile {issuer}.key" if issuer else (
            f"-selfsign -keyfile {name}.key")
        end_date = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + lifetime_seconds))
        self._run_openssl(f"ca -batch -notext -config ca.conf {signer} -in {name}.request "
                          f"-extensions {'holder' if role else 'authority'} -enddate {end_date} "
                          f"-out {name}.crt")
        return (self._directory / f"{name}.crt").read_text()

    def create_tls_directory(self, role: str, issuer: str, chain: str, trusted: str) -> Path:
        directory = self._directory / role
        directory.mkdir()
        (directory / "tls.crt").write_text(self.issue_certificate(role, issuer, role) + chain)
        (directory / "tls.key").write_text((self._directory / f"{role}.key").read_text())
        (directory / "ca.crt").write_text(trusted)
        return directory


@pytest.mark.parametrize("listed, trusted", [
    ("issuing policy", "root policy issuing"), ("", "issuing policy root"),
    ("issuing policy", "issuing")])
def test_peer_that_trusts_only_the_root_gets_the_whole_chain(start_cluster, tmp_path, listed,
                                                             trusted):
    pki = Pki(tmp_path)
    authorities = {name: pki.issue_certificate(name, issuer) for name, issuer in
                   [("root", ""), ("policy", "root"), ("issuing", "policy")]}

    def join_authorities(names):
        return "".join(authorities[name] for name in names.split())

    node = pki.create_tls_directory("node", "issuing", join_authorities(listed),
                                    join_authorities(trusted))
    admin = pki.create_tls_directory("admin", "issuing", join_authorities("issuing policy"),
                                     authorities["root"])
    cluster = start_cluster(server_options=["--tls-dir", node], client_options=["--tls-dir", admin])
    cluster.run_command("put", "key", "value")


def test_renewed_authority_outlasts_its_earlier_certificate(start_cluster, tmp_path):
    pki = Pki(tmp_path)
    root = pki.issue_certificate("root")
    renewed = pki.issue_certificate("issuing", "root", lifetime_seconds=2 * DAY_SECONDS)
    node = pki.create_tls_directory("node", "issuing", "", renewed)
    admin = pki.create_tls_directory("admin", "issuing", renewed, root)
    cluster = start_cluster(server_options=["--tls-dir", node], client_options=["--tls-dir", admin])

    lifetime_seconds = 8
    earlier = pki.issue_certificate("issuing", "root", lifetime_seconds=lifetime_seconds)
    expiry_time = time.time() + lifetime_seconds
    (node / "ca.new").write_text(earlier + renewed)
    (node / "ca.new").rename(node / "ca.crt")
    wait_until(lambda: time.time() > expiry_time + 2, "the earlier certificate has expired")
    cluster.run_command("put", "key", "value")
    for each in cluster.nodes:
        log = each.log_path.read_text()
        assert "loaded new TLS files" in log and "serves nothing" not in log
