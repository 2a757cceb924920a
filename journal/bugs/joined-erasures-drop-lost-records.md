# joined-erasures-drop-lost-records: Many erasures remove lost records from later backup points (open)

**Found by:** an independent model-run test of backup chains.

**Symptom:** After a `repair`, 100 new keys between three lost ones were written and erased. The next point lacked two of the lost records, which nobody had erased. The earlier points had them.

**Cause:** A full list joins erasures into their hull, and a window reports the hull with the records that it holds now. That is exact for a copy of the cluster, but a chain also holds lost records.
It cannot tell which keys of a hull were erased, so it must either drop lost records or bring back erased ones.

**Workaround:** Restore lost records from a point before the loss.

**Elsewhere:** CockroachDB writes a deletion as a tombstone version in the key's history, which incremental backups read ([its account](https://cockroachlabs.com/blog/mvcc-range-tombstones); only an excerpt was read).

**Test:** `test_many_erasures_leave_the_lost_records_in_the_chain`, an expected failure.
