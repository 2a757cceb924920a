# scrubber-rate-divided: the scrubber ran at a sixth of its rate if one group had a node's data

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** Damage at the end of 58 MiB was found after 228 s instead of 89 s.

**Cause:** Each store got an equal share of the rate, and an empty store discarded its share.

**Fix:** The shares follow the stores' sizes.

**Test:** `DegradedDiskTest.ScrubberReadsAtItsFullRateIfOneGroupHasAllRecords`.
