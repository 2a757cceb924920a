# joined-erasures-drop-lost-records: Many erasures remove lost records from later backup points (open)

**Found by:** an independent model-run test of backup chains.

**Symptom:** After a `repair`, 100 new keys between three lost ones were written and erased. The next point lacked two of the lost records, which nobody had erased. The earlier points had them.

**Cause:** A full list joins erasures into their hull, and a window reports the hull with the records that it holds now. That is exact for a copy of the cluster, but a chain also holds lost records.
It cannot tell which keys of a hull were erased, so it must either drop lost records or bring back erased ones.

**Workaround:** Restore lost records from a point before the loss.

| Option, not built | Why it is not enough |
|---|---|
| List a hull that overlaps a loss as lost | A bucket lists its loss permanently. Chains would bring back its erased records, even those that start with a full backup after the loss |
| Never join erasures across a loss | The list would be unbounded |
| Subtract only single keys from a loss | A range erasure after a `repair` would be undone. A later window still reports the hull as erased |

A better fix needs the chain, which knows the records that the cluster has lacked since the loss. A window would mark its hulls and a run would store its lost intervals.
A hull would then hide a record unless a run after that record's reports it as lost. That changes the protocol, `ChangeBatch` and the backup format.

**Elsewhere:** CockroachDB writes a deletion as a tombstone version in the key's history, which incremental backups read ([its account](https://cockroachlabs.com/blog/mvcc-range-tombstones); only an excerpt was read).

**Test:** `test_many_erasures_leave_the_lost_records_in_the_chain`, an expected failure.
