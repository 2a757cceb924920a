# wal-keeps-disk-full: free WAL files keep a small disk full

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** On 256 MiB disks, fast overwrites grew the WAL to 216 MiB. After `erase-range` had erased everything, every put still ended as
`disk_full` until a restart.

**Cause:** `WalFilePool` keeps free files up to its pressure size plus three files, and never looks at the `disk_full` reserve.

**Open.** Intended fix: under disk pressure, force checkpoints, return to the initial file size, and delete all free files but one.

**Test:** `DegradedDiskTest.ErasingAllRecordsEndsDiskFullIfTheWalFilledTheDisk` is the expected failure.
