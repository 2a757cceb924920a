"""With TLS, one node with the wrong files and the life cycle of a client process harm nobody."""

import contextlib
import re
import shutil
import subprocess
import time

import pytest

from harness import issue_certificates, reserve_port, run_rpstore, wait_until
from record_files import import_records, make_records
from test_http import ROOT
from test_packages import run_python
from test_tls import issue_short_certificate

GLOBAL_CLIENT_SOURCE = """
#include <rpstore/client.h>

std::unique_ptr<rpstore::Client> client;

int main(int, char** arguments) {
  const auto io_thread = rpstore::IoThread::Start({.tls_directory = arguments[2]}).value();
  client = rpstore::Client::Open({.seeds = {arguments[1]}}, io_thread).value();
  client->InsertAsync(arguments[3], "value", [](rpstore::Status) {});
}
"""

# OpenSSL is in use before the library is loaded, and a later exit handler takes 300 ms.
BUSY_CLIENTS_SOURCE = """
#include <openssl/ssl.h>
#include <rpstore/client.h>
#include <unistd.h>
#include <thread>

[[gnu::section(".preinit_array"), gnu::used]] void (*const kUseOpenSsl)() = [] {
  on_exit([](int, void*) { usleep(300'000); }, nullptr);
  SSL_CTX_free(SSL_CTX_new(TLS_client_method()));
};

int main(int, char** arguments) {
  for (int index = 0; index < 16; ++index) {
    std::thread([arguments] {
      while (const auto io_thread = rpstore::IoThread::Start({.tls_directory = arguments[2]}))
        (void)rpstore::Client::Open({.seeds = {arguments[1]}}, *io_thread).value()->Get("k");
    }).detach();
  }
  usleep(200'000);
}
"""


@pytest.fixture
def certificates(tmp_path):
    return issue_certificates(tmp_path / "own", ["node", "admin"])


@pytest.fixture
def cluster(start_cluster, certificates):
    return start_cluster(init_options=["--replace-after", "1h", "--bucket-capacity", "1MiB"],
                         server_options=["--tls-dir", certificates["node"]],
                         client_options=["--tls-dir", certificates["admin"]])


def restart_with_foreign_certificate(node, own_directory, foreign_root):
    node.kill()
    foreign_directories = issue_certificates(foreign_root, ["node"])
    node.command[node.command.index(own_directory)] = foreign_directories["node"]
    node.start()
    wait_until(lambda: "certificate verify failed" in run_rpstore(
        "get", "key", "--seeds", node.address, "--tls-dir", own_directory).stderr,
        "the node presents the foreign certificate")


def test_open_writer_fails_over_from_a_foreign_node_at_its_leaders_address(
        rpstore, cluster, certificates, tmp_path):
    with rpstore.Client(cluster.seeds, timeout=20, tls_dir=certificates["admin"]) as client:
        client.put("key", "value")
        restart_with_foreign_certificate(cluster.find_replicas("key")[0], certificates["node"],
                                         tmp_path / "foreign")
        errors = client.write([rpstore.Mutation.put("key", "value")])
    assert errors == [None]


def test_large_scans_succeed_beside_a_node_of_another_authority(cluster, certificates, tmp_path):
    import_records(cluster, make_records("scan/", 60_000))
    *healthy_nodes, faulty_node = cluster.find_replicas("scan/")
    restart_with_foreign_certificate(faulty_node, certificates["node"], tmp_path / "foreign")
    results = [cluster.run_command("scan", "--seeds", node.address, "--timeout", "30s", check=False)
               for node in healthy_nodes * 2]
    assert [result.stderr for result in results if result.returncode != 0] == []


def test_renewed_key_with_a_passphrase_does_not_stop_the_node(cluster, certificates, tmp_path):
    node = cluster.nodes[0]
    tls_directory = shutil.copytree(certificates["node"], tmp_path / "renewed")
    command = [argument.replace(str(certificates["node"]), str(tls_directory))
               for argument in node.get_process().command]
    node.stop()

    def is_node_answering():
        return cluster.run_command("status", "--seeds", node.address, "--timeout", "10s",
                                   check=False).returncode == 0

    # As under supervisord, the node has no terminal, and its standard input is an open pipe.
    with node.log_path.open("ab") as log, subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *command], stdin=subprocess.PIPE, stdout=log,
            stderr=log, start_new_session=True) as process:
        try:
            wait_until(is_node_answering, "the node has restarted")
            subprocess.run(["openssl", "pkey", "-in", certificates["node"] / "tls.key", "-aes256",
                            "-passout", "pass:example", "-out", tmp_path / "tls.key"], check=True)
            (tmp_path / "tls.key").rename(tls_directory / "tls.key")
            time.sleep(2)  # A process looks for new files at most once a second.
            assert is_node_answering()
        finally:
            process.kill()


def test_client_reloads_a_relative_tls_dir_after_the_working_directory_changes(
        rpstore, cluster, certificates, tmp_path, monkeypatch):
    tls_directory = issue_certificates(tmp_path / "foreign", ["admin"])["admin"]
    monkeypatch.chdir(tls_directory.parent)
    with rpstore.Client(cluster.seeds, tls_dir=tls_directory.name) as client:
        monkeypatch.chdir(tmp_path)
        shutil.copytree(certificates["admin"], tls_directory, dirs_exist_ok=True,
                        copy_function=shutil.copyfile)

        def try_put():
            with contextlib.suppress(rpstore.Error):
                client.put("key", "value")
                return True
            return False

        wait_until(try_put, "the client uses the certificate of the cluster's authority")


def test_service_is_restarted_if_its_certificate_is_outside_its_validity(certificates, tmp_path):
    """Such a fault ends when the clock is set or the certificate is renewed."""
    issue_short_certificate(tmp_path / "own/ca", certificates["node"], int(time.time()) - 60)
    with reserve_port() as reservation:
        result = run_rpstore("server", "--data-dir", tmp_path / "data", "--runtime-dir", tmp_path,
                             "--listen", f"127.0.0.1:{reservation.getsockname()[1]}",
                             "--tls-dir", certificates["node"])
    assert "expired" in result.stderr
    unit = (ROOT / "packaging/rpstore.service").read_text()
    final_statuses = re.search(r"^RestartPreventExitStatus=(.*)", unit, re.MULTILINE)[1].split()
    assert str(result.returncode) not in final_statuses


def compile_client(install_root, source, program):
    [library] = install_root.glob("usr/**/librpstore.so")
    subprocess.run(["g++", "-std=c++20", f"-I{install_root}/usr/include", "-x", "c++", "-", "-x",
                    "none", library, "-lssl", f"-Wl,-rpath,{library.parent}", "-o", program],
                   input=source, text=True, check=True)
    return program


def test_program_that_used_openssl_first_exits_cleanly(cluster, certificates, install_root,
                                                       tmp_path):
    program = compile_client(install_root, BUSY_CLIENTS_SOURCE, tmp_path / "busy_clients")
    for _ in range(3):
        subprocess.run([program, cluster.seeds, certificates["admin"]], check=True, timeout=60)


def test_global_client_stores_its_pending_insert_at_exit(cluster, certificates, install_root,
                                                         tmp_path):
    program = compile_client(install_root, GLOBAL_CLIENT_SOURCE, tmp_path / "global_client")
    results = [subprocess.run([program, node.address, certificates["admin"], f"key{node.index}"],
                              capture_output=True, text=True, timeout=60)
               for node in cluster.nodes]
    assert [result.stderr for result in results if result.returncode != 0] == []
    for node in cluster.nodes:
        assert cluster.run_command("get", f"key{node.index}", check=False).returncode == 0


def test_child_that_is_forked_during_handshakes_can_open_a_client(cluster, certificates,
                                                                  install_root):
    result = run_python(install_root, """
        import contextlib, os, signal, sys, threading, time, rpstore
        def read_key():
            with contextlib.suppress(rpstore.Error):
                rpstore.Client(sys.argv[1], timeout=2, tls_dir=sys.argv[2]).get("key")
        def repeat_reads():
            while True:
                read_key()
        for _ in range(4):
            threading.Thread(target=repeat_reads, daemon=True).start()
        deadline, exit_status = time.monotonic() + 15, 0
        while time.monotonic() < deadline and exit_status == 0:
            if os.fork() == 0:
                signal.alarm(15)
                read_key()
                os._exit(0)
            exit_status = os.waitstatus_to_exitcode(os.wait()[1])
        print(exit_status, flush=True)
        os._exit(0)
        """, cluster.seeds, certificates["admin"])
    assert result.returncode == 0, result.stderr
    assert int(result.stdout) == 0


def test_python_exits_cleanly_while_daemon_threads_use_tls(cluster, certificates, install_root):
    """The module `ssl` makes OpenSSL shut down at exit, and a later exit handler takes 300 ms."""
    for _ in range(5):
        result = run_python(install_root, """
            import ctypes
            libc = ctypes.CDLL(None)
            libc.__cxa_atexit(libc.usleep, ctypes.c_void_p(300_000), None)
            import ssl
            ssl.create_default_context()
            import contextlib, sys, threading, time, rpstore
            def repeat_reads():
                while True:
                    with contextlib.suppress(rpstore.Error):
                        rpstore.Client(sys.argv[1], tls_dir=sys.argv[2]).get("key")
            for _ in range(32):
                threading.Thread(target=repeat_reads, daemon=True).start()
            time.sleep(0.2)
            """, cluster.seeds, certificates["admin"])
        assert result.returncode == 0, result.stderr


def test_intermediate_authority_is_trusted_without_its_siblings(start_cluster, tmp_path):
    def create_certificate(name, subject, issuer=None):
        directory = tmp_path / name
        directory.mkdir()
        issuer_options = ["-CA", issuer / "tls.crt", "-CAkey", issuer / "tls.key"] if issuer else []
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", subject,
                        "-addext", f"basicConstraints=CA:{str('OU' not in subject).upper()}",
                        "-keyout", directory / "tls.key", "-out", directory / "tls.crt",
                        *issuer_options], check=True, capture_output=True)
        if issuer:
            shutil.copy(issuer / "tls.crt", directory / "ca.crt")
        return directory

    root = create_certificate("root", "/CN=root")
    dedicated = create_certificate("dedicated", "/CN=dedicated", root)
    sibling = create_certificate("sibling", "/CN=sibling", root)
    cluster = start_cluster(
        server_options=["--tls-dir", create_certificate("node", "/OU=node/CN=node", dedicated)],
        client_options=["--tls-dir", create_certificate("own", "/OU=admin/CN=own", dedicated)])
    cluster.run_command("put", "key", "value")

    foreign = create_certificate("foreign", "/OU=admin/CN=foreign", sibling)
    shutil.copy(root / "tls.crt", foreign / "ca.crt")
    with (foreign / "ca.crt").open("a") as file:
        file.write((dedicated / "tls.crt").read_text())
    with (foreign / "tls.crt").open("a") as file:
        file.write((sibling / "tls.crt").read_text())
    result = run_rpstore("get", "key", "--seeds", cluster.nodes[0].address, "--tls-dir", foreign)
    assert result.returncode == 3 and "unknown ca" in result.stderr, result.stderr
