# salvage-merge-revives-erased-keys: the merge inserts a key that the cluster wrote and erased again (open)

**Found by** reading the manual and the code of 0.7.0, in a model-run review.

**Symptom.** If the recovered cluster has erased a key that the base lacks, `restore --base` inserts the copy's record. A range that changed groups on the missed side has no base at all.

**Cause.** Records have no versions, and an erasure leaves no trace after compaction. A merge cannot tell "never written here" from "written and erased".

**Examined.** The buckets' removal lists have such traces, but only once a change window has started the group's clock, and they are joined into hulls after about 20 erasures per bucket. Skipping every key in a hull would
drop acknowledged writes instead. With the same live state for both histories, no rule is right for both; the merge prefers a revived key to a lost record.

**Next.** A recovery could start the clock, and the merge could report the keys under a later removal as conflicts. That was not built.

**Test.** The expected failure `ErasedTwiceTest`.
