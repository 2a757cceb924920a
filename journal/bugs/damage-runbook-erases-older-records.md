# damage-runbook-erases-older-records: for one damaged block of late records, the runbook erased 19,600 intact ones

**Found by** a model-run test.

**Cause.** `salvage` dropped every older record in the damaged block's key span, since the block might have overwritten it. A small block of late records can span a whole route.

**Fix.** It keeps each older record that the damaged table's Bloom filter excludes, as a `get` does. The others, or all if the index is damaged too, go into the separate backup `older`, which the runbook restores if no copy can read them.

**Test.** `test_damaged_block_of_late_records_erases_no_older_record`. `ReplayTest.ReportsEveryKeyThatDamageMayHaveChanged` checks that the main backup has no outdated value.
