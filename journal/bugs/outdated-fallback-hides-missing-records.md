# outdated-fallback-hides-missing-records: an outdated `--fallback` made the damage runbook skip the backup

**Found by** a model-run test.

**Symptom.** `restore` counted a range as known once any fallback could read it. It printed nothing, and 2,439 of 10,000 records, which the backup had, stayed missing. The fault came with `--fallback`, and was not released.

**Fix.** A salvaged backup has its checkpoint's index, after which no damaged block has a write. Only a fallback that has reached it ends the notice, or lets a merge exit with 0. Older ones still supply their records.

**Test.** `SalvageMergeTest.FallbackFromBeforeTheDamagedBlocksLeavesTheirKeysUnreadable`.
