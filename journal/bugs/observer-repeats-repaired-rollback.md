# observer-repeats-repaired-rollback: `node confirm-disks` refuses a replica that has caught up after a rollback

**Found by:** an independent model-run history check, four times in three runs. No write was lost and no read was wrong.

**Symptom:** Node A started from an old disk while node B was off, and `confirm-disks` rightly refused it. B returned, A caught up, and `status` reported no
unavailable or under-replicated group. Within 5 s of B's return all machines rebooted again. A then logged `the data directory is an old copy` once more, and `confirm-disks`
left its groups waiting for their absent voter. The manual says that the refusal ends once the replica has caught up.

**Cause:** B is an [observer](../../docs/internals/replication.md#disk-confirmation) of A, and still had the log position from before the rollback. It replaces that position on its disk
only within two rounds, or 6 s, of its return. A does not record that it has already repaired this rollback, so the same position contradicts its next start too.
In the fourth case no observer was off, and the machines rebooted a second after A had started. An observer that stays off until the second outage has this effect too.

**Fix:** A node saves a count of rollbacks, and reports it with each position. Once its replicas have stored the mark of a detected one, it raises the count above that of the contradicting position, and ignores positions with a lower one.
It does so only from cluster version 0.8 on, since an observer of 0.7.0 drops the count, and its evidence would be ignored for good.

**Failed attempt:** The count first rose once all replicas had caught up. Those in a group with the absent observer never did.

**Limit:** A rollback that no running observer has detected raises no count, so the absent one still reports it later. Start the absent voter then.

**Test:** `test_replica_that_has_caught_up_after_a_rollback_is_eligible`.
