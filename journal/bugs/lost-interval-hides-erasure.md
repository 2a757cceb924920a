# lost-interval-hides-erasure: A backup chain misses an erasure that follows a repair (open)

**Found by** a model-run test of backup chains.

**Symptom.** After a forced recovery or a `repair`, a key of an affected range is erased before the next incremental backup. A restore of that point, and of later ones, brings the key back.

**Cause.** `WindowState::TakeRemovals` reports a key that is both lost and erased only as lost, and a chain keeps its older records in lost intervals.

**Rejected:** letting the erasure win. A listed erasure may precede the loss and be a hull of several, so it can cover records that were live until they were lost. The chain's newest point would then drop their last copy.
The fix needs the order of the two: pieces must say which erasures are later than the loss, and joining a list must not move an earlier one past it.

**Workaround.** Take an incremental backup right after the recovery, or a full one once the lost records are restored.

**Elsewhere.** CockroachDB writes a deletion as a tombstone version in the key's history, which incremental backups read ([its account](https://cockroachlabs.com/blog/mvcc-range-tombstones); only an excerpt was read).

**Test.** `test_erasure_after_a_repair_reaches_the_chain`, an expected failure.
