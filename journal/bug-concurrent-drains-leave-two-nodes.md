# concurrent-drains-leave-two-nodes: two simultaneous drains left two active nodes (partly fixed)

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** Both commands failed at their second poll, both nodes stayed draining, and `status` listed no problem.

**Cause:** Each checked its own gossip view before the other mode arrived.

**Fix:** A command counts the active nodes again once its mode is replicated, and cancels its own drain if too few remain. Both may fail.

That first fix missed seeds that could not reach each other. Now a remaining host counts only if it has saved the mode, and its reply lists every drain that it knows.
Two sides of a partition could still drain each other. So if a named host has not saved the mode, more hosts must have saved it than not.

**Open:** A node with no replica is exempt from both checks, as in 0.5.0. The final audit's run of the script met that: one node was still empty from an earlier drain,
and its drain passed just after another had counted on it. The same two commands in quick succession show it too. Nothing is lost. No fix was tried, since the audited
build would have changed. A fix must still let an empty node leave a cluster that already has fewer than three other active nodes and no drain.

**Cost:** While half of the active hosts are silent, a drain of a silent node that still has replicas waits.

**Tests:** `NodeCommandsTest.ConcurrentDrainsLeaveThreeActiveNodes`, the three tests `NodeCommandsTest.Drains*LeaveThreeActiveNodes`, and `StatusSummaryTest.DrainThatLeavesTwoActiveNodesIsReported`. Expected failure: `NodeCommandsTest.DrainOfAnEmptyNodeDuringAnotherDrainLeavesThreeActiveNodes`.
