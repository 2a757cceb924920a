"""`rpstore compact` removes erased and overwritten values from the data directories."""

import base64
import json
import random

from harness import wait_until
from record_files import import_records, scan_records


def make_binary_records(route, seed):
    """The values are random bytes, which no codec changes, so files can be searched for them."""
    generator = random.Random(seed)
    return [{"key": f"{route}/2020-01-08T06:00:00.000000Z/P{index:03}",
             "value_base64": base64.b64encode(b"\xff" + generator.randbytes(99)).decode()}
            for index in range(200)]


def list_files_with_values(cluster, records):
    values = [base64.b64decode(record["value_base64"]) for record in records]
    paths = []
    for node in cluster.nodes:
        for path in node.data_directory.rglob("*"):
            try:
                contents = path.read_bytes().strip(b"\0")
            except (FileNotFoundError, IsADirectoryError):
                continue
            if any(value in contents for value in values):
                paths.append(path)
    return paths


def test_erased_and_overwritten_values_leave_the_data_directories(start_cluster):
    cluster = start_cluster()
    erased, overwritten = make_binary_records("R1", 1), make_binary_records("R2", 2)
    kept = make_binary_records("R3", 3)
    import_records(cluster, erased + overwritten + kept)
    cluster.run_command("compact", "--route", "R3")  # Flushes all three routes.
    unflushed, current = make_binary_records("R2", 4), make_binary_records("R2", 5)
    for records in (unflushed, current):
        cluster.run_command("import", "-", "--overwrite",
                            input_text="".join(json.dumps(record) + "\n" for record in records))
    cluster.run_command("erase-range", "--route", "R1", "--yes")
    purged = erased + overwritten + unflushed
    assert {path.suffix for path in list_files_with_values(cluster, purged)} >= {".seg", ".wal"}

    cluster.nodes[2].stop()
    options = ("compact", "--from-route", "R1", "--to-route", "R3")
    result = cluster.run_command(*options, check=False)
    assert result.returncode != 0
    assert f"at {cluster.nodes[2].address} does not answer" in result.stderr
    cluster.nodes[2].start()
    cluster.run_command(*options)
    assert list_files_with_values(cluster, purged) == []
    assert len(list_files_with_values(cluster, current)) >= 3

    for node in cluster.nodes:
        node.kill()
        node.start()
    cluster.wait_until_healthy()
    assert scan_records(cluster) == current + kept


def test_retained_copy_is_named_until_it_is_deleted(start_cluster):
    cluster = start_cluster()
    for options in ([], ["--all", "--route", "R1"], ["--from", "R2", "--to", "R1"]):
        assert cluster.run_command("compact", *options, check=False).returncode == 2
    expired = make_binary_records("R1", 1)
    import_records(cluster, expired)
    cluster.run_command("config", "set", "retention", "1h", "--accept-data-loss")
    wait_until(lambda: scan_records(cluster) == [], "the records have expired")
    result = cluster.run_command("compact", "--all", check=False)
    assert result.returncode != 0
    for node in cluster.nodes:
        assert f"at {node.address} has the retained copy" in result.stderr
    cluster.run_command("copies", "delete", "--reason", "cutoff")
    cluster.run_command("compact", "--all")
    assert list_files_with_values(cluster, expired) == []
