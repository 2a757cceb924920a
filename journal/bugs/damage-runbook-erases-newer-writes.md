# damage-runbook-erases-newer-writes: the damage runbook erased readable writes if the intact replica lagged

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The runbook restored an erased range only from the copy that could read all of it. That was the outdated one, and 102 acknowledged records were gone.

**Cause.** The operator had to choose one copy for a whole range, although the best copy differs from key to key.

**Fix.** `restore NEWEST --fallback OTHER...` takes each key from the newest copy that knows it (`SalvagedReader`), in whichever order they are named. A salvaged backup lists the keys that its log or its newer tombstones have erased,
so an older copy does not bring those back. With `--base`, this also merges the ranges that only an older dead node can read, which the merge runbook used to skip.

**Rejected.** Restoring from every copy, the newest first. It revives each key that was erased after the oldest copy, even where a current copy can read.

**Tests.** `test_lagging_intact_copy_undoes_no_later_write` runs the manual's commands. `SalvageMergeTest.ReadsEachKeyFromTheNewestCopyThatKnowsIt` compares with a model.
