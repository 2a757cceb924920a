"""Fault scenarios. Each leaves every node started."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from audit.injector import Injector
from audit.scenarios import (
    addresses, disks, files, imports, load, maintenance, partitions, processes, retention,
)
from harness import faults


class Scenario(NamedTuple):
    run: Callable[[Injector], None]
    expected_probes: tuple[str, ...] = ()  # Each must be hit in some execution of the scenario.


SCENARIOS = {
    **{name: Scenario(partial(processes.fail_leader, faults.FAULTS[name]))
       for name in ("kill", "stop", "pause", "reboot", "wipe")},
    "kill-followers": Scenario(partial(processes.fail_followers, faults.kill_nodes)),
    "pause-followers": Scenario(partial(processes.fail_followers, faults.pause_nodes)),
    "pause-leaders": Scenario(partial(processes.fail_successive_leaders, faults.pause_nodes),
                              ("group.term_claim_accepted", "group.leader_elected")),
    "isolate-leaders": Scenario(
        partial(processes.fail_successive_leaders, partitions.isolate_nodes),
        ("group.term_claim_accepted", "client.term_check_failed")),
    "kill-quorum": Scenario(partial(processes.cause_outage, faults.kill_nodes, 1)),
    "pause-quorum": Scenario(partial(processes.cause_outage, faults.pause_nodes, 1)),
    "kill-all": Scenario(partial(processes.cause_outage, faults.kill_nodes, 0)),
    "reboot-all": Scenario(partial(processes.cause_outage, faults.reboot_nodes, 0)),
    "kill-pair": Scenario(partial(processes.cause_partial_outage, faults.kill_nodes)),
    "pause-pair": Scenario(partial(processes.cause_partial_outage, faults.pause_nodes)),
    "crash-loop": Scenario(processes.crash_repeatedly),
    "partition": Scenario(partial(partitions.partition_leader, one_way=False)),
    "partition-one-way": Scenario(partial(partitions.partition_leader, one_way=True)),
    "cut-links": Scenario(partitions.cut_random_links),
    "rollback": Scenario(disks.restore_old_disk),
    "old-wal": Scenario(partial(disks.restore_old_file, "*.wal")),
    "old-checkpoint": Scenario(partial(disks.restore_old_file, "checkpoint"),
                               ("group.old_checkpoint_detected",)),
    "corrupt-wal": Scenario(partial(disks.corrupt_files, "*.wal")),
    "corrupt-segment": Scenario(partial(disks.corrupt_files, "*.seg")),
    "corrupt-checkpoint": Scenario(partial(disks.corrupt_files, "checkpoint")),
    "corrupt-membership": Scenario(partial(disks.corrupt_files, "membership")),
    "full-disk": Scenario(disks.fill_follower_disk, ("bucket.disk_full",)),
    "missing-files": Scenario(partial(files.start_follower_without_files, files.move_away)),
    "missing-files-all": Scenario(partial(files.start_all_without_files, files.move_away)),
    "missing-files-running": Scenario(files.move_files_of_running_nodes),
    "unreadable-files": Scenario(partial(files.start_follower_without_files, files.deny_access)),
    "unreadable-files-all": Scenario(partial(files.start_all_without_files, files.deny_access)),
    "no-descriptors": Scenario(files.exhaust_descriptors),
    "change-address": Scenario(addresses.change_address),
    "swap-addresses": Scenario(addresses.swap_addresses),
    "foreign-seed": Scenario(addresses.use_foreign_seed),
    "foreign-node": Scenario(addresses.replace_by_foreign_node),
    "retention": Scenario(retention.change_retention, ("bucket.retention_cutoff_applied",)),
    "overload": Scenario(load.overload_cluster, ("admission.credit_awaited",)),
    "backup": Scenario(maintenance.back_up_during_crash),
    "import": Scenario(imports.import_during_failover),
    "import-outage": Scenario(imports.import_during_outage),
    "drain": Scenario(maintenance.drain_leader),
    "remove-dead": Scenario(maintenance.remove_dead_node),
    "force-current": Scenario(maintenance.recover_from_current_replica,
                              ("recovery.range_confirmed",)),
}

# These require a hot group.
RELAY_SCENARIOS = {
    f"{name}-relay": Scenario(partial(processes.fail_relay, fault), ("client.write_relayed",))
    for name, fault in [("kill", faults.kill_nodes), ("pause", faults.pause_nodes),
                        ("isolate", partitions.isolate_nodes)]
}

# These require --spread.
SPREAD_SCENARIOS = {
    "spread": Scenario(load.spread_tail, ("handoff.slots_spread",)),
    "restore-spread": Scenario(load.restore_into_spread_tail),
    "gather": Scenario(load.gather_tails, ("handoff.slots_gathered",)),
}

ALL_SCENARIOS = {
    **SCENARIOS, **RELAY_SCENARIOS, **SPREAD_SCENARIOS,
    # These permit the loss of earlier writes, which would weaken the check of other scenarios.
    "force-stale": Scenario(maintenance.recover_from_stale_replica, ("recovery.buckets_withheld",)),
    "lose-group": Scenario(maintenance.recover_from_lost_group),  # Requires --nodes 6 or more.
    "replace-disks": Scenario(maintenance.recover_from_replaced_disks),  # Likewise.
    "upgrade": Scenario(maintenance.upgrade_nodes),
}
