"""The current build opens the data directories and backups that earlier builds wrote."""

import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from format_fixture import FIXTURE_DIRECTORY, make_expected_records
from handoff_fixture import NODE_COUNT, make_records_of_year
from harness import Cluster, wait_until
from record_files import import_records, scan_records


@pytest.fixture(params=["3586ef3", "5b5372e", "77c267b", "2de3c04", "095b997", "f933009",
                        "ecc7b22"])
def fixture_directory(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    directory = tmp_path / "fixture"
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"{request.param}.tar.xz", directory)
    yield directory
    for data_directory in directory.glob("node?"):
        shutil.rmtree(data_directory)


def open_fixture(directory: Path, node_count: int = 3, **options: Any) -> Cluster:
    """A fixture has no witness, so one without an inventory needs the operator's confirmation."""
    has_inventory = (directory / "node0/inventory").exists()
    return Cluster(directory, node_count, initialize=False,
                   server_options=[] if has_inventory else ["--rebuild-inventory"], **options)


def test_directory_without_inventory_or_witness_needs_a_confirmation(tmp_path: Path) -> None:
    shutil.unpack_archive(FIXTURE_DIRECTORY / "2de3c04.tar.xz", tmp_path)
    with Cluster(tmp_path, initialize=False) as cluster:
        for node in cluster.nodes:
            assert "pass --rebuild-inventory once" in node.wait_for_failure()
            node.start()
            assert "pass --rebuild-inventory once" in node.wait_for_failure()
        for node in cluster.nodes:
            (node.data_directory / "rebuild-inventory").touch()
            node.start()
        cluster.wait_until_healthy()
        assert scan_records(cluster) == make_expected_records()


def test_old_data_directories_open_with_every_record(fixture_directory: Path) -> None:
    expected_records = make_expected_records()
    with open_fixture(fixture_directory, http=True) as cluster:
        cluster.wait_until_healthy()
        assert scan_records(cluster) == expected_records
        cluster.run_command("verify")
        # The existence check reads the old filters and indexes.
        for key in ("fields/00500", "fields/00200+", "text/00020", "wide/00010"):
            assert cluster.run_command("insert", key, "other", check=False).returncode == 1
        assert cluster.sum_metrics()["rpstore_storage_corruptions_total"] == 0

        cluster.run_command("upgrade", "finalize")
        cluster.run_command("insert", "z", "new")
        for node in cluster.nodes:
            node.restart()
        cluster.wait_until_healthy()
        assert scan_records(cluster) == [*expected_records, {"key": "z", "value": "new"}]


def test_old_backup_restores_every_record(fixture_directory: Path, cluster: Cluster) -> None:
    cluster.run_command("restore", fixture_directory / "backup")
    assert scan_records(cluster) == make_expected_records()


def test_old_handoffs_and_cutoff_replay_without_uncovering_records(tmp_path: Path) -> None:
    shutil.unpack_archive(FIXTURE_DIRECTORY / "2de3c04-handoffs.tar.xz", tmp_path)
    with open_fixture(tmp_path, NODE_COUNT) as cluster:
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.get_status()["retention_cutoff"] == "none",
                   "the groups follow the current setting")
        assert scan_records(cluster) == make_records_of_year(2200)
        import_records(cluster, make_records_of_year(2001))
        assert len(scan_records(cluster)) == 2 * len(make_records_of_year(2200))
        cluster.run_command("verify")
