# reopened-leader-overwrites-insert: a leader that reopened its store let an insert overwrite an acknowledged one

**Found by** an independent model-run test of the core, on 0.5.0.

**How it showed.** For four seconds the followers' syncs hung and the leader's segment files returned `EIO`. Two inserts of one key
with different values both returned `ok`, and the second value replaced the first on all three replicas.

**Cause.** The read error closed the leader's state machine, and the transfer of leadership could not finish. The state was then
reopened in the same term. `Applier::UpdateLeadership` took one applied entry of the current term as proof that every entry of an
earlier leader was applied, so the new `bucket::Leader` started with unapplied entries that it did not know. It marked the second
insert's key as absent, and every replica skipped the check. By reading, handoffs in those entries would have had no driver.

**Fix.** A state machine leads only after it has applied the last entry that the log had when it was opened. Stepping down at every
close would also work, but costs an election where no other member can win one. Cost: after such a reopening, writes wait until
the earlier entries commit, as they would have anyway.

**Test.** `BucketDiskFaultTest.ReopenedLeaderDoesNotOverwriteAnUnappliedInsert`.
