# removed-nodes-block-reboot: Two earlier removals kept all ranges withheld after a survivor's reboot (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two nodes had been removed, and a third was declared dead. After one survivor rebooted, the groups withheld their buckets for good.

**Cause.** The confirmation counted removed nodes as silent hosts that may hold an unknown group. That was needed while `node remove` could
[miss a group](bug-remove-unknown-groups.md).

**Failed attempt.** The mode entry recorded that the command had checked the removal, and such a node did not count. That lost records, since a removed node
[can become a nominee](bug-removed-nominee-is-not-awaited.md), and is undone. A fix must durably clear such a mark before the nomination.

**Workaround.** Repeat `node remove --dead` with `--accept-data-loss`, which declares the stopped removed nodes dead.

**Test.** `RecoveryRunbookTest.RemovedNodesBlockNoRangeAfterARebootOfASurvivor`, an expected failure.
