# salvage-merge-revives-erased-keys: the merge inserted a key that the cluster had written and erased again (fixed)

**Found by** reading the manual and the code of 0.7.0, in a model-run review.

**Symptom.** If the recovered cluster had erased a key that the base lacks, `restore --base` inserted the copy's record.

**Cause.** Records have no versions, and an erasure leaves no record after compaction. The merge could not tell "never written here" from "written and erased".

**Fix.** A forced recovery raises the group's clock, so its buckets list every later erasure for change windows. A salvaged backup now stores its clock, and the merge reads a window from the base's clock on.
A key under an exact erasure is a conflict. After about 20 erasures a bucket joins the oldest into a hull, and nothing says which keys inside it were erased. The merge inserts none of those, and exits with 1 until the operator gives `--lost-records restore` or `skip`.

**Wrong guesses.** This entry used to say that the recovery would first have to start the clock; it already did. A window also hid a hull inside a lost interval, which the whole recovered range is, so the client now lists those separately.

**Cost.** The merge reads each range of the live cluster from its first missing key on, and needs a cluster version of at least 0.7.

**Limits.** A restore without a base brings back erased keys, like that of any backup. A recovery under the cluster version 0.6 started no clock. An erasure during the merge races with it, and one [by time](merge-revives-records-erased-by-time.md) leaves no trace.
A base that 0.7.0 salvaged has no clock, so earlier erasures count as possible ones until it is salvaged again.

**Tests.** `MissedSuccessorTest.MergeFindsTheErasuresSinceTheRecovery`, `test_merge_revives_no_key_that_the_recovered_cluster_has_erased`. They replace an expected failure that ran no recovery.
