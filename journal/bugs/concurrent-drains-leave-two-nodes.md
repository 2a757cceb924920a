# concurrent-drains-leave-two-nodes: two simultaneous drains left two active nodes

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** Both commands failed at their second poll, both nodes stayed draining, and `status` listed no problem.

**Cause:** Each checked its own gossip view before the other mode arrived.

**Fix:** A command counts the active nodes again once its mode is replicated, and cancels its own drain if too few remain. Both may fail.

That first fix missed seeds that could not reach each other. Now a remaining host counts only if it has saved the mode, and its reply lists every drain that it knows.
Two sides of a partition could still drain each other. So if a named host has not saved the mode, more hosts must have saved it than not.

A node with no replica was still exempt from both checks, so that it could leave a cluster with fewer than three other active nodes. Its drain therefore passed just after
another drain had counted on it. Now it is exempt only if it could not receive replicas anyway, or no draining node has any left. That became a few lines once `PlanDrain` was a pure function.

**Cost:** While half of the active hosts are silent, a drain of a silent node that still has replicas waits.

**Tests:** `NodeCommandsTest.ConcurrentDrainsLeaveThreeActiveNodes`, the three tests `NodeCommandsTest.Drains*LeaveThreeActiveNodes`, and `StatusSummaryTest.DrainThatLeavesTwoActiveNodesIsReported`, `NodeCommandsTest.DrainOfAnEmptyNodeDuringAnotherDrainLeavesThreeActiveNodes` and `DrainPlanTest`.
