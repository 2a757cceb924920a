# unrepairable-block-stops-writes: a block that no replica could repair closed the group again and again (partly fixed)

**Found by:** known from the work on damage; shown in a simulated cluster.

**Symptom:** With damage on all three replicas and steady puts, the replicas reopened 174 times in three minutes, and writes kept failing.

**Cause:** Each compaction, scrub or read of the block closed the replica for 3 s, although it had just been reopened for lack of an intact peer.

**Fix:** Such a replica stays open. Only the read or the compaction fails, and the attempts to repair it continue.

A logged `insert` whose existence check needs the block cannot be applied by any replica, and blocks all later entries. At first only a leader that knew of its damage
checked its cache before logging one, so an insert that was the first to find the damage still stopped the group. Now every leader [reads before logging](../segment-parity.md#reads-before-logging),
and most damage is rebuilt from parity.

**Remainder:** The partitions that are compacted together with the block keep their runs. If the leader can read an insert's block, the followers have lost it beyond the parity, and
the leader has such damage elsewhere, the followers can neither apply the insert nor be repaired. Writes stop when that leader does, or once 64 MiB are unapplied. Logging the leader's comparison would end that for
stored keys, but it holds only if no unapplied range erasure or expiry covers the key, and needs a new log format. It was not built.

**Rejected:** Failing that insert when it is applied. An unreachable intact replica may have applied it already, and answered the client, so the replicas would diverge.

**Wrong guess:** Reading before the log on every leader was first rejected as a disk read and a retry for each insert into a cold block. The read only moves, and the entry can wait for it.

**Peers:** CockroachDB stops a node that finds a damaged table; repairing single replicas is its open issue 67568. TiKV's remedy for a range whose replicas are damaged is Online Unsafe
Recovery, which its manual calls lossy.

**Tests:** `DegradedDiskTest.WritesSucceedIfCompactionNeedsABlockThatNoReplicaCanRepair`, `InsertIntoABlockThatIsKnownToBeDamagedFailsAlone` and
`InsertThatNeedsABlockThatNoReplicaCanRepairBlocksNoOtherWrite`. `InsertThatOnlyADamagedLeaderCanCheckBlocksNoOtherWrite` is the expected failure.
