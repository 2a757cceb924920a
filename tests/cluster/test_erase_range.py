"""The safeguards of `rpstore erase-range`."""

import os
import pty
import subprocess

import pytest

from record_files import scan_records

KEYS = [f"{route}/2027-01-08T0{hour}:00:00.000000Z/P1"
        for route in ("R1", "R17") for hour in (6, 7)]


@pytest.fixture
def cluster(shared_cluster):
    for key in KEYS:
        shared_cluster.run_command("put", key, "value")
    return shared_cluster


def list_keys(cluster):
    return [record["key"] for record in scan_records(cluster)]


@pytest.mark.parametrize("options", [
    [], ["--from", "R1"], ["--to", "R2"], ["--from", "", "--to", "~"], ["--from", "R", "--to", ""],
    ["--prefix", ""], ["--route", ""], ["--route", "R1", "--until", ""],
    ["--from", "R9", "--to", "R10"], ["--from", "R", "--to", "S", "--since", "07:00"]], ids=str)
def test_missing_empty_or_reversed_bound_erases_nothing(cluster, options):
    assert cluster.run_command("erase-range", *options, check=False).returncode == 2
    assert list_keys(cluster) == KEYS


@pytest.mark.parametrize("options", [
    ["--to=S", "--from=", "--dry-run"], ["--to=S", "--from=", "--yes"],
    ["--route=R1", "--from=", "--dry-run"], ["--to", "S", "--from", "--dry-run"],
    ["--to", "S", "--from", "--dryrun"], ["--to", "S", "--from", "-h"],
    ["--prefix", "R", "--yes="], ["--prefix", "R", "--cluster-id="],
    ["--route", "R1", "--until", "2026"]], ids=str)
def test_option_without_a_valid_value_erases_nothing(cluster, options):
    assert cluster.run_command("erase-range", *options, check=False).returncode == 2
    assert list_keys(cluster) == KEYS


def test_dry_run_names_every_route_and_erases_nothing(cluster):
    output = cluster.run_command("erase-range", "--from", "R1", "--to", "R2", "--dry-run").stdout
    assert output == (f'Would erase 4 records, from "{KEYS[0]}" to "{KEYS[3]}", '
                      'of the routes "R1", "R17"\n')
    assert list_keys(cluster) == KEYS


def test_route_and_times_select_the_records(cluster):
    result = cluster.run_command("erase-range", "--route", "R1", "--since", "2027-01-08T06:30Z",
                                 "--until", "2027-01-08T08:00Z")
    assert result.stdout.startswith("Erased 1 record,")
    assert list_keys(cluster) == [KEYS[0], *KEYS[2:]]
    cluster.run_command("erase-range", "--route", "R1")
    assert list_keys(cluster) == KEYS[2:]


@pytest.mark.parametrize("options", [[], ["--since", "2027-01-01"]])
def test_record_that_arrives_during_the_question_is_confirmed_and_reported(cluster, options):
    primary, secondary = pty.openpty()
    command = cluster.make_client_command(["erase-range", "--route", "R1", *options])
    with subprocess.Popen(command, stdin=secondary, stderr=secondary, stdout=subprocess.PIPE,
                          text=True) as process:
        os.close(secondary)
        for count in 2, 3:
            screen = b""
            while b"[y/N]" not in screen:
                screen += os.read(primary, 4096)
            assert b"Erase %d records" % count in screen
            cluster.run_command("put", f"R1/2027-01-09T06:00:00.000000Z/P{count}", "late")
            os.write(primary, b"y\n")
        assert process.stdout.read().startswith("Erased 4 records")
    os.close(primary)


@pytest.mark.parametrize("answer, options, is_confirmed", [
    (b"\n", [], False), (b"\x04", [], False), (b"Yes\n", [], True), (b"", ["--yes"], True)])
@pytest.mark.parametrize("is_logged", [False, True])
def test_terminal_requires_confirmation(cluster, answer, options, is_confirmed, is_logged):
    primary, secondary = pty.openpty()
    os.write(primary, answer)
    output = subprocess.PIPE if is_logged else secondary
    result = subprocess.run(cluster.make_client_command(["erase-range", "--prefix", "R", *options]),
                            stdin=secondary, stdout=output, stderr=output, timeout=60)
    os.write(secondary, b"END")
    screen = b""
    while not screen.endswith(b"END"):
        screen += os.read(primary, 4096)
    os.close(primary)
    os.close(secondary)
    assert (b"Erase 4 records" in screen) == ("--yes" not in options)
    assert (result.returncode, list_keys(cluster)) == ((0, []) if is_confirmed else (2, KEYS))
