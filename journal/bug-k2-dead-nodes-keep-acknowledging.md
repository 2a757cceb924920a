# k2-dead-nodes-keep-acknowledging: two nodes that were only cut off keep acknowledging writes after a forced recovery (partly fixed)

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** An open client got 20 inserts acknowledged by the old group, and they were gone after the partition healed. On one schedule, `ClientThatKnowsOfTheRecoveryRefusesTheOldGroup` also failed.

**Cause:** The command took silence towards the servers for proof that the nodes were stopped. A client learned of dead nodes only from the route of the recovered group, which may have retired.

**Partial fixes:**

- The command line asks which node ids the names denote, pings each, and refuses if one answers. That costs a second survey, and 2 s for a machine that is off. A program that calls `node-remove` itself has no such check.
- Every image adjustment lists the latest 16 dead event loops, for up to 130 bytes.
- A handoff [ignores dead nodes](bug-handoff-with-dead-node.md).

**Why the rest has no fix.** Two members that reach only each other and their clients see the same as when their third member has failed, and must serve then. A lease from the rest of the cluster would end
that. It would make safety depend on clocks, and a cluster of three has no other node to grant it. So the pair serves each client that reaches no other node, if the command line could not reach it.

**Tests:** `test_nodes_that_only_the_command_line_reaches_are_not_declared_dead`, `RetiredGroupTest`. `DeadNodeTest.RemovedPairThatNeverStopsServesNoClient` is the expected failure.
