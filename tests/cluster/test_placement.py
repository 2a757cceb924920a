"""A small run of the placement benchmark."""

from pathlib import Path

import placement


def test_nodes_added_under_load_receive_data(tmp_path: Path) -> None:
    options = placement.parse_options(
        "--nodes 3 --added-nodes 3 --seconds 18 --idle-seconds 0.5 --sample-seconds 1 --routes 500 "
        "--insert-rate 1000 --writers 10 --scan-rate 10 --set bucket-capacity 64KiB".split())
    status = placement.run_placement(options, tmp_path)[-1]
    assert status["groups"] >= 12
    assert min(placement.list_node_values(status, "data_bytes")) > 0
