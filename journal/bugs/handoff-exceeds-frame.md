# handoff-exceeds-frame: a range of many buckets with long keys could not be handed off

**Found by:** a model-run reading of the handoff code.

**Symptom:** In a simulated test, a handoff of 17,000 buckets with bounds of 1 KiB froze the range for 0.5 s and aborted, because its last chunk
had 35 MB. Nothing was lost.

**Cause:** That chunk lists every bucket. Only moves for data balance were limited in their number of buckets.

**Fix:** The leader divides a range into independent attempts of at most 4,096 buckets, as it already did for differing slots. Each attempt
follows the unchanged protocol.

**Test:** `HandoffTest.ThousandsOfBucketsMoveInSeveralAttempts`.
