# unrepairable-block-stops-writes: a block that no replica could repair closed the group again and again (partly fixed)

**Found by:** known from the work on damage; shown in a simulated cluster.

**Symptom:** With damage on all three replicas and steady puts, the replicas reopened 174 times in three minutes, and writes kept failing.

**Cause:** Each compaction, scrub or read of the block closed the replica for 3 s, although it had just been reopened for lack of an intact peer.

**Fix:** Such a replica stays open. Only the read or the compaction fails, and the attempts to repair it continue.

A logged `insert` whose existence check needs the block cannot be applied by any replica, and blocks all later entries. A leader that knows of its damage therefore
logs an insert only once the key's block is in its cache, and refuses it as `unavailable` meanwhile.

**Cost:** On such a leader, an insert that needs a disk read takes a retry.

**Remainder:** The partitions that are compacted together with the block keep their runs. An insert that is logged before the leader knows of the damage still blocks the
group's writes until an intact copy returns. Either takes damage to every reachable replica.

**Rejected:** Failing that insert when it is applied. An unreachable intact replica may have applied it already, and answered the client, so the replicas would diverge.
Reading before the log on every leader would put a disk read and a retry before each insert into a cold block. Both were rejected by argument; neither was built.

**Tests:** `DegradedDiskTest.WritesSucceedIfCompactionNeedsABlockThatNoReplicaCanRepair` and `InsertIntoABlockThatIsKnownToBeDamagedFailsAlone`.
`InsertThatNeedsABlockThatNoReplicaCanRepairBlocksNoOtherWrite` is the expected failure.
