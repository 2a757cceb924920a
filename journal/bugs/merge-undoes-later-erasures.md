# merge-undoes-later-erasures: `restore --base` brought back erased keys, and the runbook skipped a recovery's writes (fixed)

**Found by** an independent model-run test of salvage, on real processes.

**Symptom.** After two forced recoveries of one group, the runbook selected the newest copy and the oldest base. The merge exited with status 0. It inserted a key that had been
written between the recoveries and erased after the second. The write that the first recovery had missed was in no selected copy, and the next step deleted the copies.
Separately, a base that had lost a segment file made the merge insert 2,005 records that the base had contained and the cluster no longer had.

**Cause.** The merge took "absent from the base" for "never reached the cluster". That holds only if the base is the state at which the two histories parted, and only for keys that it owned and could read.

**Fix.**

- The copy and the base must be of one generation. `salvage` prints it, and the runbook merges each generation, the highest first, so that an older write cannot replace a newer one.
- Records outside the base's readable regions are skipped. The command prints those regions and exits with status 1, and the operator restores the parts that the recovery printed.

**Cost.** A survivor that had also missed an earlier recovery is a valid base of another generation, and is refused too. A position cannot tell it from the wrong base. That copy is restored without a base.

**Not covered.** A key that returns to its base state counts as unchanged. That needs record versions.

**Tests.** `test_runbook_merges_each_generation_of_repeated_recoveries`, `test_merge_skips_the_records_that_the_base_could_not_read` and `SalvageMergeTest`.
