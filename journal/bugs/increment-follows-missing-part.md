# increment-follows-missing-part: Increments reported complete points on a run whose files were missing (fixed)

**Found by:** an independent model-run test of backup chains.

**Symptom:** After one part of the first run was deleted, each `--incremental` succeeded with "Point N is complete", and none of those points could be restored.

**Cause:** A run checked only the manifests of its lineage.

**Fix:** It also lists the directory of each of those runs, and is full if a part is missing. That is one more request per run and 1,000 parts.
Damage inside a part is still found only by `restore --verify-only`, since it takes a read of the whole lineage.

**Test:** `test_increment_after_a_missing_part_is_full`.
