"""Argument parsing and the exit status after lost output, which all commands share."""

import subprocess
from pathlib import Path

import pytest

from harness import Cluster, issue_certificates, run_rpstore
from record_files import format_json_lines, import_records, make_records, scan_records


@pytest.mark.parametrize("arguments, expected_text", [
    (["get", "key", "--seeds="], "--seeds"),
    (["get", "key", "--seeds", ""], "--seeds"),
    (["get", "key", "--seeds=,", "--timeout", "1s"], "--seeds"),
    (["get", "key", "--seeds", "[]"], "[]"),
    (["get", "key", "--seeds", "@127.0.0.1:1"], "the cluster id is"),
    (["get", "key", "--tls-dir="], "--tls-dir: the value is empty"),
    (["scan", "--limit=", "--count"], "--limit: the value is empty"),
    (["scan", "--limit", "18446744073709551616"], "--limit"),
    (["scan", "--limit", " -1"], "--limit"),
    (["scan", "--prefix", "--count"], "--prefix has no value"),
    (["restore", "", "--verify-only"], "TARGET: the value is empty"),
    (["config", "set", "retention", "1h", "--accept-data-loss="], "--accept-data-loss"),
    (["get", "-hello"], "-hello"),
    (["put", "key", "--help"], ""),
], ids=str)
def test_empty_or_misplaced_value_is_a_usage_error(shared_cluster: Cluster, arguments: list[str],
                                                   expected_text: str) -> None:
    result = shared_cluster.run_command(*arguments, check=False)
    assert result.returncode == 2 and expected_text in result.stderr


@pytest.mark.parametrize("variable, value", [
    ("RPSTORE_SEEDS", ""), ("RPSTORE_SEEDS", ","), ("RPSTORE_CLUSTER_ID", ""),
    ("RPSTORE_TLS_DIR", ""), ("RPSTORE_CLUSTER_FILE", "")])
def test_empty_variable_selects_no_default(shared_cluster: Cluster, variable: str,
                                           value: str) -> None:
    # Read-only where a regression would select the default seeds.
    command_name = "init" if variable == "RPSTORE_CLUSTER_FILE" else "status"
    command = shared_cluster.make_client_command([command_name, "--timeout", "5s"])
    command.insert(command.index(str(shared_cluster.binary_path)), f"{variable}={value}")
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2 and variable in result.stderr
    if variable == "RPSTORE_SEEDS":
        subprocess.run([*command, "--seeds", shared_cluster.seeds], check=True, timeout=60)


@pytest.mark.parametrize("name", ["zone", "advertise", "http", "tls-dir", "pid-file", "join",
                                  "runtime-dir"])
def test_empty_server_option_selects_no_default(tmp_path: Path, name: str) -> None:
    config_path = tmp_path / "rpstore.toml"
    config_path.write_text(name + (" = []" if name == "join" else ' = ""'))
    for arguments in ([f"--{name}="], ["--config", str(config_path)]):
        # Without --data-dir, a server that accepted the value would not start either.
        result = run_rpstore("server", *arguments)
        assert result.returncode == 2 and f"{name}: the " in result.stderr
        assert "is empty" in result.stderr


def test_help_succeeds() -> None:
    assert "--dry-run" in run_rpstore("erase-range", "--help", check=True).stdout


def test_attached_value_may_be_empty_or_resemble_an_option(shared_cluster: Cluster) -> None:
    import_records(shared_cluster, make_records("--count=", 12))
    assert shared_cluster.run_command("scan", "--to=-.", "--from=", "--count").stdout == "12\n"
    assert len(scan_records(shared_cluster, "--prefix=--count=", "--limit", "010")) == 10
    assert shared_cluster.run_command("get", "--", "--count=000001").stdout


def test_cert_commands_keep_the_trusted_authorities(tmp_path: Path) -> None:
    directory = issue_certificates(tmp_path / "first", ["node"])["node"]
    issue_certificates(tmp_path / "second", [])
    trusted = (directory / "ca.crt").read_text()
    assert run_rpstore("cert", "create-ca", "--ca-dir", directory).returncode == 1
    (directory / "tls.key").unlink()
    assert run_rpstore("cert", "issue", "--ca-dir", tmp_path / "second" / "ca",
                       "--out", directory).returncode == 1
    assert (directory / "ca.crt").read_text() == trusted and not (directory / "ca.key").exists()


def run_with_full_stream(cluster: Cluster, stream_name: str, *arguments: str,
                         input_text: str = "") -> int:
    with open("/dev/full", "w", encoding="utf-8") as device:
        return subprocess.run(cluster.make_client_command(arguments), input=input_text, text=True,
                              timeout=120, **{stream_name: device}).returncode


def test_full_log_does_not_stop_a_command(shared_cluster: Cluster) -> None:
    records = make_records("log/", 10)
    assert run_with_full_stream(shared_cluster, "stderr", "import", "-", "--skip-invalid",
                                input_text="{\n" + format_json_lines(records)) == 0
    assert scan_records(shared_cluster, "--prefix", "log/") == records
    assert run_with_full_stream(shared_cluster, "stderr", "get", "absent") == 1
    assert run_with_full_stream(shared_cluster, "stderr", "scan", "--route", "R1",
                                "--since", "06:00", "--stats") == 0


@pytest.mark.parametrize("arguments, expected_status", [
    (["config", "get"], 3), (["status", "--json"], 3), (["buckets", "--json"], 3),
    (["--version"], 3), (["erase-range", "--prefix", "absent"], 4)], ids=str)
def test_lost_output_is_an_error(shared_cluster: Cluster, arguments: list[str],
                                 expected_status: int) -> None:
    assert run_with_full_stream(shared_cluster, "stdout", *arguments) == expected_status


def test_closed_standard_input_is_an_error(shared_cluster: Cluster) -> None:
    command = ["sh", "-c", '"$@" <&-', "sh", *shared_cluster.make_client_command(["import", "-"])]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2 and "cannot read line 1" in result.stderr
