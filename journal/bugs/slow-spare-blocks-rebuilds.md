# slow-spare-blocks-rebuilds: one spare node with slow log syncs, or without room, blocked the rebuilds of a lost node

**Found by:** an independent model-run test of the [fix for failing spare nodes](failing-spare-blocks-rebuilds.md).

**Symptom:** With syncs of 600 ms or more on a new node and steady writes, most groups still had the lost voter after 90 s.

**Cause:** The swap needed a learner that was at most 400 ms behind, while any advance of its log counted as progress. The learner was neither promoted
nor abandoned. The same mistake: a spare that refused every offer, as too small, kept the fewest memberships and was asked again.

**Fix:** A learner also qualifies once it has stored what was committed 5 s earlier, if the leaving member is worse. One that
gets no closer to a swap for 30 s is abandoned, and its leader then refuses to balance toward it for two minutes.
A node that refuses an offer, other than for being busy, ranks last for 10 s.

**Failed attempt:** Without the condition on the leaving member, balancing evicted healthy voters for a slow new node, and one later failure then failed writes.

**Cost:** The slow node's groups count as under-replicated while it lags, and `status` names it.

**Test:** `StalledMemberTest.SpareNodeWithSlowSyncsBlocksNoRebuildUnderSteadyWrites`, `HealthyMemberIsNotReplacedByASlowNode` and `DegradedDiskTest.SpareNodeThatIsTooSmallForAnyReplicaBlocksNoRebuild`.
