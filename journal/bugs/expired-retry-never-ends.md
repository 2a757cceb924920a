# expired-retry-never-ends: one node's crash failed a restore that had expired records

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** The restore stalled for 60 s on a healthy cluster and exited 4.

**Cause:** After an unanswered attempt, the bulk writer turned every refusal back into `outcome_unknown` and retried it, including the final
refusal of an expired key.

**Fix:** An expired key is final. Whether the first attempt was stored does not matter, because no read returns the record.

**Test:** `BulkWriterTest.ExpiredKeyIsSkippedAfterAnUnansweredAttempt`.
