# wal-keeps-disk-full: free log files kept a small disk full

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** After `erase-range` had emptied the cluster, the log took 216 MiB of each 256 MiB disk, and every put ended as `disk_full` until a
restart.

**Cause:** The log gave up files only above its own limit, or when it could not create one. It did not know of the `disk_full` reserve.

**Fix:** Below the reserve, the log returns to small files, makes its groups checkpoint, and deletes every free file but one.

**Test:** `DegradedDiskTest.ErasingAllRecordsEndsDiskFullIfTheWalFilledTheDisk`.
