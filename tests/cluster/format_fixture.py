"""The records of the format fixtures, and a command that writes a fixture with a given binary.

    PYTHONPATH=bench RPSTORE_BINARY=BINARY python3 tests/cluster/format_fixture.py NAME

A fixture holds the data directories of three killed nodes and a backup. Add one whenever a disk
format gains a feature, and never rewrite one: it stands for the data that users already have.
"""

import hashlib
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, wait_until
from record_files import Records, import_records

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
_ERASED_KEYS = ["fields/00007", "text/00003"]
_ERASED_RANGES = [("fields/00100", "fields/00150"), ("fields/00900", "fields/00910")]


def _hash_index(index: int) -> str:
    return hashlib.sha256(str(index).encode()).hexdigest()


def _make_fields_value(index: int) -> str:
    """Returns a value with a dictionary, numbers, symbols, a key copy and an optional member."""
    value = {"state": ["new", "sorted", "delivered"][index * index % 3], "count": index * 37 % 1000,
             "time": 1_700_000_000 + 3 * index, "code": _hash_index(index)[:12],
             "self": f"fields/{index:05}"}
    return json.dumps(value | ({"fragile": True} if index % 4 == 0 else {}))


def _make_flushed_values() -> dict[str, str]:
    values = {f"fields/{index:05}": _make_fields_value(index) for index in range(1500)}
    values |= {f"text/{index:05}": " ".join(_hash_index(index * word % 17)[:2 + word % 7]
                                            for word in range(index % 40)) for index in range(500)}
    # Blocks of these have too few entries for columns, and together they force checkpoints.
    return values | {f"wide/{index:05}": f"{index} " * 10_000 for index in range(600)}


def _make_logged_values() -> dict[str, str]:
    return {f"fields/{index:05}+": _make_fields_value(index) for index in range(200, 800, 10)}


def _to_records(values: dict[str, str]) -> Records:
    return [{"key": key, "value": value} for key, value in sorted(values.items())]


def make_expected_records() -> Records:
    values = _make_flushed_values() | _make_logged_values()
    values |= {"fields/00001": "overwritten", "a": "b"}
    return _to_records({key: value for key, value in values.items() if key not in _ERASED_KEYS
                        and not any(low <= key < high for low, high in _ERASED_RANGES)})


def _erase_records(cluster: Cluster, index: int) -> None:
    low, high = _ERASED_RANGES[index]
    cluster.run_command("erase", _ERASED_KEYS[index])
    cluster.run_command("erase-range", "--from", low, "--to", high)


def _write_records(cluster: Cluster) -> None:
    records = _to_records(_make_flushed_values())
    import_records(cluster, records[:-300])
    # These become an overlay run with a tombstone, in a block too small to compress.
    cluster.run_command("insert", "a", "b")
    _erase_records(cluster, 0)
    import_records(cluster, records[-300:])
    wait_until(lambda: all(any(node.data_directory.rglob("*.seg")) for node in cluster.nodes),
               "every node has a segment file")
    cluster.wait_until_healthy()
    # These stay in the WAL.
    import_records(cluster, _to_records(_make_logged_values()))
    cluster.run_command("put", "fields/00001", "overwritten")
    _erase_records(cluster, 1)


def write_archive(name: str, paths: list[Path]) -> None:
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz", "w:xz", preset=9) as archive:
        for path in paths:
            archive.add(path, path.name)


def write_fixture(name: str) -> None:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        with Cluster(directory, init_options=["--bucket-capacity", "8MiB"],
                     server_options=["--buffer-memory", "32MiB"]) as cluster:
            _write_records(cluster)
            cluster.run_command("backup", directory / "backup")
            for node in cluster.nodes:
                node.kill()
        write_archive(name,
                      [directory / "backup", *(node.data_directory for node in cluster.nodes)])


if __name__ == "__main__":
    write_fixture(sys.argv[1])
