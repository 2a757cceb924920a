# increment-drops-expired-records: An increment dropped expired records that nobody had erased (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** A wrong `retention` expired 1,000 records, and 30 other keys of their bucket were erased. The next point lacked all 1,000, and `changes` printed an `erase` over them.

**Cause:** A full list joins erasures into their hull, and every absent key in a hull was taken for erased.

**Fix:** A group keeps the highest cutoff that ever applied to its keys, and hands it on with them. A window's pieces state it, and a run stores it with each interval.
An absent key below it that only a hull covers is a [lost record](restore-revives-erased-after-loss.md), and `changes` reports a hull that can contain one as `lost`. A restore counts it as expired if the cluster's `retention` would refuse it, so an ordinary one needs no choice.

**Rejected:** the current cutoff. It goes back once the operator corrects `retention`, usually before the next run.

**Cost:** With `retention`, followers get `lost` instead of `erase` for most hulls that span routes. After a mistaken cutoff, that holds for the keys below it for good.

**Remainder:** Nodes of 0.7.0 state no cutoff, and their runs have none.

**Test:** `test_many_erasures_leave_the_expired_records_in_the_chain`.
