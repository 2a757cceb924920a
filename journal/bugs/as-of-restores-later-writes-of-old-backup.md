# as-of-restores-later-writes-of-old-backup: `--as-of` took the start of an old backup for its end (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** A backup of 0.6.0 was resumed after a wrong write. `--as-of` a time before that write restored it.

**Cause:** Such parts have no end time, so the start stood in for it.

**Fix:** The end counts as unknown, also in chains that 0.7.0 has begun with one. `--as-of` takes that point only by its listed time, or if a later run had begun by then.

**Test:** `BackupWithAnUnknownEndNeedsItsExactTimeOrALaterRun`.
