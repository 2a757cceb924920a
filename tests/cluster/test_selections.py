"""One table of selections must mean the same in the command line, HTTP, Python and C++."""

import csv
import enum
import json
import subprocess
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import NamedTuple

import pytest

from harness import get_binary_path
from previous_release import get_previous_binary_path, use_binary
from record_files import import_records
from test_http import send_request

SINCE = datetime(2027, 1, 8, 6, 30, tzinfo=timezone.utc)
# The member `name` identifies a record.
VALUES = {
    "R1/1042": {"name": "a", "kg": "", "time": "2027-01-08 06:30:00"},
    "R1/2027-01-08T06:00:00.000000Z/P1": {"name": "b", "kg": 0.25, "due": "2026-12-30"},
    "R1/2027-01-08T07:00:00.000000Z/P2": {"name": "c", "kg": 0.5, "due": "2027-01-09"},
    "R1/note": {"name": "d", "kg": "+7", "time": "2027-01-08T08:00:00+01:00", "w, kg": "x"},
    "R1-B/note": {"name": "e", "kg": 1},
}


class Selection(NamedTuple):
    where: str | None = None
    columns: tuple[str, ...] = ("name",)
    since: datetime | None = None


# The column names and the first column's cells, or None for a refusal.
CASES = [
    (Selection(), (["name"], "abcd")),
    (Selection(since=SINCE), (["name"], "c")),
    (Selection("kg>.25"), (["name"], "cd")),
    (Selection("kg<=+0.5"), (["name"], "bc")),
    (Selection("kg=.5"), (["name"], "c")),
    (Selection("due>=2027"), (["name"], "c")),
    (Selection("due<2027"), (["name"], "b")),
    (Selection("time=2027-01-08T07:00:00Z"), (["name"], "cd")),
    (Selection("time<2027-01-08T06:45:00Z"), (["name"], "ab")),
    (Selection("time>=2027-01-08T07:15:00+01:00"), (["name"], "cd")),
    (Selection("name=d", columns=("w, kg", "name")), (["w, kg", "name"], "x")),
    (Selection(columns=("all",), since=SINCE),
     (["route", "time", "id", "name", "kg", "due"], "R1")),
    (Selection("name=b,kg>=1"), None),
    (Selection("kg>0 and kg<1"), None),
    (Selection("name='b'"), None),
]


def store_values(cluster):
    import_records(cluster, [{"key": key, "value": json.dumps(value)}
                             for key, value in VALUES.items()])


def list_parameters(selection):
    parameters = {"route": "R1", "columns": ",".join(map(json.dumps, selection.columns)),
                  "where": selection.where,
                  "since": selection.since and selection.since.isoformat()}
    return {name: value for name, value in parameters.items() if value}


def list_options(parameters):
    return [f"--{name}={value}" for name, value in parameters.items()]


def select_by_command(cluster, selection):
    result = cluster.run_command("scan", *list_options(list_parameters(selection)),
                                 "--format", "csv", "--time-zone", "Asia/Tokyo", check=False)
    assert result.returncode in (0, 2), result.stderr
    if result.returncode == 2:
        return None
    names, *rows = csv.reader(result.stdout.splitlines())
    return names, "".join(row[0] for row in rows)


def select_by_http(cluster, selection):
    status, body = send_request(cluster.nodes[0], "GET", "/v1/records", list_parameters(selection))
    return None if status == 400 else (body["columns"], "".join(row[0] for row in body["rows"]))


def select_in_python(rpstore, cluster, selection):
    with rpstore.Client(cluster.seeds) as client:
        try:
            columns = client.query("R1", selection.since, where=selection.where or (),
                                   columns=selection.columns).to_pydict()
        except rpstore.InvalidArgumentError:
            return None
    return list(columns), "".join(next(iter(columns.values())))


@pytest.fixture(scope="module")
def records(shared_cluster):
    store_values(shared_cluster)
    return shared_cluster


@pytest.fixture(scope="module")
def run_cpp_client(records, install_root, tmp_path_factory):
    """A function that returns the lines of selection_client.cc, or None for a refusal."""
    program_path = tmp_path_factory.mktemp("cpp") / "selection_client"
    [library_path] = install_root.glob("usr/lib/**/librpstore.so")
    subprocess.run(["c++", "-std=c++20", f"-I{install_root}/usr/include", "-o", program_path,
                    Path(__file__).parents[1] / "selection_client/selection_client.cc",
                    library_path, f"-Wl,-rpath,{library_path.parent}"], check=True)

    def run_program(since, *arguments):
        if since:
            arguments += ("since_us", str(int(since.timestamp()) * 10**6))
        result = subprocess.run([program_path, records.seeds, "route", "R1", *arguments],
                                capture_output=True, text=True)
        assert result.returncode in (0, 2), result.stderr
        return result.stdout.splitlines() if result.returncode == 0 else None

    return run_program


@pytest.mark.parametrize("selection, expected", CASES)
def test_selection_has_one_meaning(records, rpstore, run_cpp_client, selection, expected):
    assert select_by_command(records, selection) == expected
    assert select_by_http(records, selection) == expected
    assert select_in_python(rpstore, records, selection) == expected
    lines = run_cpp_client(selection.since, *(["where", selection.where] * bool(selection.where)),
                           *(word for name in selection.columns for word in ("column", name)))
    assert (lines and (lines[0].split("\t")[:-1], "".join(lines[1:]))) == expected


def test_nodes_of_the_previous_release_give_the_same_answers(start_cluster):
    cluster = start_cluster(binary_path=get_previous_binary_path())
    store_values(cluster)
    for selection, expected in CASES:
        assert select_by_command(use_binary(cluster, get_binary_path()), selection) == expected


def test_client_of_the_previous_release_applies_only_its_own_rules(records):
    old_view = use_binary(records, get_previous_binary_path())
    # Compatibility with 0.7.0: it takes "+7" for no number.
    assert old_view.run_command("scan", "--route=R1", "--where=kg>0.25", "--count").stdout == "1\n"


@pytest.mark.parametrize("since, expected_keys", [(None, list(VALUES)[:4]),
                                                  (SINCE, list(VALUES)[2:3])])
def test_changes_have_the_same_keys_and_cursors(records, rpstore, run_cpp_client, tmp_path, since,
                                                expected_keys):
    parameters = {"route": "R1", **({"since": since.isoformat()} if since else {})}

    output = records.run_command("changes", *list_options(parameters),
                                 "--cursor-file", tmp_path / "cursor").stdout
    assert [json.loads(line)["key"] for line in output.splitlines()] == expected_keys

    def read_by_http(cursor):
        status, body = send_request(records.nodes[0], "GET", "/v1/changes",
                                    {**parameters, **({"cursor": cursor} if cursor else {})})
        assert status == 200, body
        return body["cursor"], [record["key"] for record in body["records"]]

    def read_in_python(cursor):
        with rpstore.Client(records.seeds) as client:
            page = client.read_changes("R1", since, cursor=cursor)
        return page.cursor, [key.decode() for key, _ in page.records]

    def read_in_cpp(cursor):
        cursor, *keys = run_cpp_client(since, "cursor", cursor or "")
        return cursor, keys

    readers = [read_by_http, read_in_python, read_in_cpp]
    for read_first_window in readers:
        cursor, keys = read_first_window(None)
        assert keys == expected_keys
        for read_next_window in readers:
            assert set(read_next_window(cursor)[1]) <= set(expected_keys)


def test_python_continues_a_cursor_that_requires_times(records, rpstore, run_cpp_client):
    cursor, *_ = run_cpp_client(None, "require_time", "true", "cursor", "")
    with rpstore.Client(records.seeds) as client, pytest.warns(match="keys that have no time"):
        assert client.read_changes("R1", cursor=cursor).is_complete


class Weight(float, enum.Enum):
    HALF = 0.5


class Service(int, enum.Enum):
    STANDARD = 1


class Option(enum.IntFlag):
    SIGNATURE = 1
    INSURANCE = 2


def test_python_constant_is_compared_by_its_value_or_refused(records, rpstore):
    with rpstore.Client(records.seeds) as client:
        def select_names(*condition):
            table = client.query(prefix="R1", where=rpstore.Condition(*condition), columns="name")
            return "".join(sorted(table.to_pydict()["name"]))

        assert select_names("kg", "=", [Weight.HALF, Service.STANDARD, Decimal("0.25")]) == "bce"
        assert select_names("kg", "=", Option.SIGNATURE | Option.INSURANCE) == ""
        assert select_names("name", "=", bytearray(b"a")) == "a"
        assert select_names("name", "=", memoryview(b"a")) == "a"
        assert select_names("time", "=", SINCE) == "a"
        assert select_names("time", ">", SINCE.astimezone(timezone(timedelta(hours=1)))) == "cd"
        with pytest.raises(rpstore.InvalidArgumentError, match="only the column time"):
            select_names("due", ">=", SINCE)
        assert "kg" in client.query("R1", columns="all").column_types
        with pytest.raises(rpstore.InvalidArgumentError, match="pass a list"):
            client.query("R1", columns="name,kg")
