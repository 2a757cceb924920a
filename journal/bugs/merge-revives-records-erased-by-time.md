# merge-revives-records-erased-by-time: A merge inserts missed records of an interval that was erased by time (open)

**Found by** a model-run test of [the fix for other erasures](salvage-merge-revives-erased-keys.md). The merge of 0.7.0 looks for no erasure at all.

**Symptom.** After a forced recovery, `erase-range --route R17 --since DAY --until NEXT_DAY` ran, and then `restore --base`. The merge exited with 0, and inserted that day's missed records.

**Cause.** With times, the command erases only the keys that its scan finds, since a range between two times can hold keys without one. The missed keys were absent, so no bucket lists a removal of them.

**Fix.** None was tried. The merge has no trace to read. The command would have to log its interval as a possible erasure, which is a new log entry behind the cluster version.

**Workaround.** Repeat the erasure after the merge.

**Test.** `test_merge_revives_no_record_of_a_day_that_was_erased_by_time` is the expected failure.
