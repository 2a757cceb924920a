"""Writes a format fixture whose logs hold handoffs and a retention cutoff that was unset later.

    PYTHONPATH=bench RPSTORE_BINARY=BINARY python3 tests/cluster/handoff_fixture.py NAME

BINARY is of version 0.4.0, in which a shorter retention needs no confirmation.
"""

import sys
import tempfile
from pathlib import Path

from format_fixture import write_archive
from harness import Cluster, wait_until
from record_files import Records, import_records, scan_records

NODE_COUNT = 4


def make_records_of_year(year: int) -> Records:
    return [{"key": f"R{index:03}/{year}-01-01T00:00:00.000000Z/id", "value": f"{index:040}"}
            for index in range(300)]


def write_fixture(name: str) -> None:
    with tempfile.TemporaryDirectory() as directory_name:
        init_options = ["--bucket-capacity", "4KiB", "--placement", "scatter"]
        with Cluster(Path(directory_name), NODE_COUNT, init_options=init_options) as cluster:
            cluster.wait_until_groups_are_founded()
            import_records(cluster, make_records_of_year(2001))
            cluster.run_command("config", "set", "retention", "30d")
            wait_until(lambda: not scan_records(cluster), "the records have expired")
            handoff_count = cluster.get_status()["handoffs"]
            import_records(cluster, make_records_of_year(2200))
            wait_until(lambda: cluster.get_status()["handoffs"] > handoff_count, "a bucket moves")
            cluster.run_command("config", "set", "retention", "none")
            cluster.wait_until_healthy()
            for node in cluster.nodes:
                node.kill()
        write_archive(name, [node.data_directory for node in cluster.nodes])


if __name__ == "__main__":
    write_fixture(sys.argv[1])
