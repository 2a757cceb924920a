# unrepairable-block-stops-writes: a block that no replica could repair closed the group again and again (partly fixed)

**Found by:** known from the work on damage; shown in a simulated cluster.

**Symptom:** With damage on all three replicas and steady puts, the replicas reopened 174 times in three minutes, and writes kept failing.

**Cause:** Each compaction, scrub or read of the block closed the replica for 3 s, although it had just been reopened for lack of an intact peer.

**Fix:** Such a replica stays open. Only the read or the compaction fails, and the attempts to repair it continue.

A logged `insert` whose existence check needs the block cannot be applied by any replica, and blocks all later entries. At first only a leader that knew of its damage
checked its cache before logging one, so an insert that was the first to find the damage still stopped the group. Now every leader [reads before logging](../segment-parity.md#reads-before-logging),
and most damage is rebuilt from parity.

If the leader could read an insert's block, the followers had lost it beyond the parity, and the leader had such damage elsewhere, the followers could neither apply the insert nor be repaired.
From the cluster version 0.8, a leader that knows of its damage logs whether the stored value is equal, in two flags of the mutation's first byte. It does so only if no unapplied entry may change the key.

**Remainder:** The partitions that are compacted together with the block keep their runs. An insert has no such flag if its leader finds the damage only later, or if a command or an overwrite of the key is unapplied.
Writes then stop when that leader does, or once 64 MiB are unapplied. Flagging on every leader would close the first case. It was not done, because `salvage` recovers the value of an unflagged insert whose block is lost.

**Rejected:** Failing that insert when it is applied. An unreachable intact replica may have applied it already, and answered the client, so the replicas would diverge.

**Wrong guess:** Reading before the log on every leader was first rejected as a disk read and a retry for each insert into a cold block. The read only moves, and the entry can wait for it.

**Peers:** CockroachDB stops a node that finds a damaged table; repairing single replicas is its open issue 67568. TiKV's remedy for a range whose replicas are damaged is Online Unsafe
Recovery, which its manual calls lossy.

**Tests:** `DegradedDiskTest.WritesSucceedIfCompactionNeedsABlockThatNoReplicaCanRepair`, `InsertIntoABlockThatIsKnownToBeDamagedFailsAlone` and
`InsertThatNeedsABlockThatNoReplicaCanRepairBlocksNoOtherWrite`. `DamagedLeaderTest` covers the flags, and `InsertBeforeTheLeaderFindsItsDamageBlocksNoOtherWrite` is the expected failure.
