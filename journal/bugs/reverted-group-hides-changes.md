# reverted-group-hides-changes: After all disks of a group were reverted, a window misses new writes (open)

**Found by:** an independent model-run test of backup chains.

**Symptom:** All three nodes returned to a copy of their directories from before the last backup. Then 2,400 records were imported. The next increment had none and reported a complete point.

**Cause:** The group's clock went back with its log, and only a window advances it. The writes before that window get a commit time below the cursor.
The [fault model](../../docs/reference/guarantees.md#fault-model) allows the loss of the reverted writes, but these are later ones.

**Workaround:** Run a full backup after the reversion, and restart followers without a cursor.

| Option, not built | Why it is not enough |
|---|---|
| Refuse a cursor that is above the group's clock | Any other window advances the clock first, and hides the gap |
| A new leader advances the clock before its first write | It adds an entry and a sample of the members' clocks to every failover, and does not help a copy from before the first window |

**Elsewhere:** etcd's revision also goes back with a restored snapshot, so its restore has an option that raises it ([the change](https://github.com/etcd-io/etcd/pull/16029); only an excerpt was read).

**Test:** `test_increment_after_all_disks_were_reverted_has_the_new_records`, an expected failure.
