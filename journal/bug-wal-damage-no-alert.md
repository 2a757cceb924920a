# wal-damage-no-alert: damage in the WAL is counted by no metric

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** A node logged and repaired a damaged WAL record, but both corruption counters stayed 0, so `RpstoreCorruption` did not fire.

**Cause:** WAL recovery only logs and clears the verified bit. Only checkpoints and segments increment `replica_corruptions_total`.

**Open.** Intended fix: count each damaged log chain, and alert on the time of the last damage, which needs no earlier sample.

**Test:** `DegradedDiskTest.DamagedWalRecordCountsAsACorruption` is the expected failure.
