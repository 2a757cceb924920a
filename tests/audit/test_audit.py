"""A short audit under each placement policy."""

import shutil

import pytest

from audit.checker import check_history
from audit.history import END_KEY, OK, Read, Write
from audit.runner import format_summary, parse_options, run_audit
from harness import NamespaceNetwork


@pytest.mark.parametrize("placement, scenarios, network_scenarios", [
    ("scatter", ["kill", "pause-quorum", "rollback", "corrupt-segment", "missing-files"],
     ["partition-one-way", "change-address", "swap-addresses"]),
    ("balanced", ["pause", "reboot-all", "wipe", "corrupt-wal"], ["partition", "force-current"]),
])
def test_guarantees_hold_under_faults(tmp_path, placement, scenarios, network_scenarios):
    network = NamespaceNetwork() if NamespaceNetwork.is_permitted() else None
    options = parse_options(["--seed", "1", "--seconds", "0", "--max-fault-seconds", "2",
                             "--placement", placement, "--scenarios", *scenarios,
                             *(network_scenarios if network else [])])
    result = run_audit(options, tmp_path / "audit", network)
    assert not result.violations, format_summary(result)
    assert not result.missed_probes
    assert result.status["splits"] > 0
    assert any(read.kind == "window" and read.keys for read in result.operations)

    # The recorded history suffices to expose the loss of one record.
    writes = [write for write in result.operations if isinstance(write, Write)]
    lost_key = next(write.low for write in writes
                    if (write.kind, write.status, write.low[0]) == ("insert", OK, "R"))
    read_back = next(read for read in result.operations
                     if "final" in read.client and read.high == END_KEY)
    assert isinstance(read_back, Read)
    index = read_back.keys.index(lost_key)
    del read_back.keys[index], read_back.value_hashes[index]
    [violation] = check_history([*writes, read_back])
    assert lost_key in violation.description
    shutil.rmtree(tmp_path / "audit")
