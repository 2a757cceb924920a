# k12-damaged-last-batch: damage to the last log batch passes for a torn write, but loses no write (not a bug)

**Found by:** known from the design; now tried in a simulated group.

**Result:** Recovery does drop the batch, and no format that syncs once can tell the two apart. But the replica is then never verified: after a crash
the witness is ahead of the log, and a reboot erases the witness. An unverified replica forms no quorum without both others, one of which has the
write. A loss needs damage on two replicas of one write, which the fault model excludes. Such damage is not counted as a corruption.

**Test:** `GroupLastBatchTest.DamageToTheLastWalBatchOfOneReplicaLosesNoWrite`, with and without a reboot.
