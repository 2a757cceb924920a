# removed-nodes-block-reboot: Two earlier removals kept all ranges withheld after a survivor's reboot

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two nodes had been removed, and a third was declared dead. After one survivor rebooted, the groups withheld their buckets for good.

**Cause.** The confirmation counted removed nodes as silent hosts that may hold an unknown group. That was needed while `node remove` could
[miss a group](remove-unknown-groups.md).

**Failed attempt.** The mode entry recorded that the command had checked the removal, and such a node did not count. That lost records, since a removed node
[can become a nominee](removed-nominee-is-not-awaited.md), and is undone.

Three other fixes were examined on paper, and not built, since each risks a loss to end an outage that has a workaround:

| Idea | Objection |
|---|---|
| Mark only a node that ran and held no replica at its removal | An older copy of its disk can still be restored and nominated. Every leader would have to learn durably that the mark is void before that nomination, also one that the command did not reach |
| Start no generation if both unfenced voters vote and one is verified | That is safe only after a commit under the fence. A forced recovery makes a fence final without one, and a replica does not record which happened. It would also not help if both survivors restart |
| Never nominate a removed node, so that nothing need wait for it | Its copy can be a range's newest, as in `StaleGroupWaitsForARemovedNomineeThatHasCrashed`. Reads would be stale until a salvage. It may also grant [leases](../membership-lease.md) to dead nodes that missed its removal |

**Fix.** The second idea, with a replica that [records the commit](survivor-reboot-revives-erased-keys.md). The reboot then withholds nothing, so no confirmation waits for the removed nodes.

**Test.** `RecoveryRunbookTest.RemovedNodesBlockNoRangeAfterARebootOfASurvivor`.
