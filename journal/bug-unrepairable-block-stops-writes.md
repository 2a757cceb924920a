# unrepairable-block-stops-writes: a block that no replica could repair closed the group again and again (partly fixed)

**Found by:** known from the work on damage; shown in a simulated cluster.

**Symptom:** With damage on all three replicas and steady puts, the replicas reopened 174 times in three minutes, and writes kept failing.

**Cause:** Each compaction, scrub or read of the block closed the replica for 3 s, although it had just been reopened for lack of an intact peer.

**Fix:** Such a replica stays open. Only the read or the compaction fails, and the attempts to repair it continue.

**Remainder:** The partitions that are compacted together with the block keep their runs. An `insert` whose existence check needs the block cannot be
applied by any replica, and blocks the group's writes until an intact copy returns. Either takes damage to every reachable replica.

**Test:** `DegradedDiskTest.WritesSucceedIfCompactionNeedsABlockThatNoReplicaCanRepair`. `InsertThatNeedsABlockThatNoReplicaCanRepairBlocksNoOtherWrite`
is the expected failure.
