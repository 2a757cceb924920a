# wal-damage-no-alert: damage in the log was counted by no metric

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** A node logged damaged log records at its start, and `RpstoreCorruption` stayed silent.

**Cause:** Only damaged checkpoints and segments were counted. The alert also needed an earlier sample, which damage at a start may lack.

**Fix:** Recovery counts it, and the alert uses the new gauge `last_corruption_timestamp_seconds`. A damaged `membership` file [counts too](damaged-state-file-sets-no-metric.md).

**Test:** `DegradedDiskTest.DamagedWalRecordCountsAsACorruption`.
