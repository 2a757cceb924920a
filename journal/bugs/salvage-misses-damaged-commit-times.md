# salvage-misses-damaged-commit-times: `salvage` found no damage in a commit time column

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Incremental backups, `compact` and `verify` failed, but `salvage` printed no range for the damage runbook.

**Cause.** It verified only the index and the blocks.

**Fix.** It prints the range of such a block as `UNREADABLE`, and keeps all its records. The backup states that it knows those keys, so no older copy adds to them.

**Rejected.** Rewriting the block with the table's highest commit time. `verify` hashes the times, so the replicas would differ for good.

**Test.** `DamagedCommitTimesTest`.
