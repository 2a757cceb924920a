# concurrent-drains-leave-two-nodes: two simultaneous drains left two active nodes (partly fixed)

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** Both commands failed at their second poll, both nodes stayed draining, and `status` listed no problem.

**Cause:** Each checked its own gossip view before the other mode arrived.

**Fix:** A command counts the active nodes again once its mode is replicated, when at least one of the two knows of the other, and cancels its own drain if too few
remain. Both may fail. Two seeds that cannot reach each other can still both succeed, so `status` warns with `few_active_nodes`.

**Test:** `NodeCommandsTest.ConcurrentDrainsLeaveThreeActiveNodes` and `StatusSummaryTest.DrainThatLeavesTwoActiveNodesIsReported`.
`NodeCommandsTest.DrainsOnBothSidesOfAPartitionLeaveThreeActiveNodes` is the expected failure. The partition must begin after both surveys, since an earlier one makes the command refuse.
