# joined-erasures-drop-lost-records: Many erasures removed lost records from later backup points (fixed)

**Found by:** an independent model-run test of backup chains.

**Symptom:** After a `repair`, 100 new keys between three lost ones were written and erased. The next point lacked two of the lost records, which nobody had erased. The earlier points had them.

**Cause:** A full list joins erasures into their hull, and a window reports the hull with the records that it holds now. That is exact for a copy of the cluster, but a chain also holds lost records,
and it took every reported key for erased.

**Fix:** A list marks its hulls, and a run stores why each interval was reread (`RemovedInterval`). A restore applies the later runs to a record in their order:

| The run's interval | A record that the cluster had at the previous run | One that it had lost before |
|---|---|---|
| An exact erasure, after any loss | Dropped | Dropped |
| A hull | Dropped: only an erasure explains its absence | Kept |
| A loss, with or without a hull | Kept, and lost from now on | Kept |

A run has all current records of a lost interval, so exactly the missing ones become lost, and writing a key again ends that state.
`restore` and `--verify-only` print the number and the bounds of the lost records, which takes one more pass over the lineages that have a loss.

Two more faults had the same owner:

- **A loss between a window's scan and its reread** dropped a key that had been erased and written again, or lay in a hull. The reread was an ordinary scan, and so returned an empty range without a reason. It is now a window request for all records, and the causes come from its pieces alone.
- **A loss in a spread range** covered all hash slots, and so undid the erasures in the healthy sibling. A loss now has slots.
  Wrong guess: that the slots of the reply's piece suffice. `repair` gives the lost slots to the surviving sibling, so the simulated test found one bucket with all slots.

**Undecidable, so kept and reported:** a lost record whose erasure preceded the loss, or was joined into a hull before the next run. A run directly after a recovery limits the second case to records that the cluster still lacks.

| Rejected | Why |
|---|---|
| List a hull that overlaps a loss as lost | A bucket lists its loss permanently. Chains would bring back its erased records, even those that start with a full backup after the loss |
| Never join erasures across a loss | The list would be unbounded |
| Mark no hulls, and let no erasure hide a lost record | It needs no new field on the nodes, but undoes a range erasure after a `repair`, and an erasure that follows a restore before the next run |
| A hull hides a record unless *any* later run reports a loss | The first plan. It brings back records that a hull erased long before the loss |
| Take a full run after each loss | The newest point would lack the lost records, and a loss of one group would copy the whole shard |

**Elsewhere:** CockroachDB writes a deletion as a tombstone version in the key's history, which incremental backups read ([its account](https://cockroachlabs.com/blog/mvcc-range-tombstones); only an excerpt was read).

**Tests:** `test_many_erasures_leave_the_lost_records_in_the_chain`, `test_erased_records_stay_erased_beside_lost_ones`, `WindowLossTest`, and `LostRecordsTest`, which checks 150 seeds of losses, erasures, joins, splits, spreads and runs against each key's history.
It found seven of eight manual mutations within 51 seeds. The eighth widens an exact erasure to all slots, which changes nothing unless a range erasure has reached only one sibling.
