# erased-large-values-keep-disk: erasing a few large values freed no disk space

**Found by:** an independent model-run test.

**Symptom:** One record in ten had 100 kB. After those were erased, or replaced by small values, each node kept 51 MB for 0.7 MB of records. A full disk stayed full.

**Cause:** Compaction counted tombstones, not the bytes that they hide, and an overwrite counted as nothing. Likewise, a table with records that were erased by time
was rewritten only if those were half of its entries.

**Fix:** A background job measures each table once: it looks its keys up in the filters of older runs, reads the blocks that match, and adds up the disk bytes of the hidden
versions and of the table's own erased records. The limits are 50% under writes, 20% in a quiet store, and 4% under disk pressure. The results are not saved, so no format changes, and a restart measures again.
Each node now keeps 0.7 MB in both cases.

| Option | Verdict |
|---|---|
| Tombstones times the mean size of a record or block | Wrong by any factor if large values are rare, and blind to overwrites |
| Merging every quiet partition to one run | Rewrites a whole partition for one late record |
| Measuring every new table | 108 ns per inserted record, 8% of the background time: late records make most tables overlap |
| **A busy store measures only the runs that have lasted 16 flushes** | 2 ns (`rpstore_microbench`, `Insert/millions:30`). The younger runs follow once it is quiet, which that figure omits |

Retention still rewrites a table when half of its keys have expired, whatever their size. The advancing cutoff ends that wait.

**Tests:** `RecordStoreTest.ErasingOrShrinkingAFewLargeValuesFreesTheirDiskSpace`, `ErasedLargeValuesAreFreedWhileTheStoreStaysBusy`,
`LittleGarbageIsMeasuredOnceAndRemovedOnlyUnderDiskPressure` and `ErasingAFewLargeValuesByTimeFreesTheirDiskSpace`.
