# removed-nodes-block-reboot: Two earlier removals kept all ranges withheld after a survivor's reboot

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two nodes had been removed, and a third was declared dead. After one survivor rebooted, the groups withheld their buckets for good.

**Cause.** The confirmation counted removed nodes as silent hosts that may hold an unknown group. That was needed while `node remove` could
[miss a group](bug-remove-unknown-groups.md).

**Fix.** The command now proves that no group needs the node, so its mode entry records that, and such a node no longer counts.

**What remains.** A node that an earlier release removed has no such proof. It counts until `node remove --dead --accept-data-loss` names it, which `status` says.

**Test.** `RecoveryRunbookTest.RemovedNodesBlockNoRangeAfterARebootOfASurvivor`.
