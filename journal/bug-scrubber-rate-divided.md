# scrubber-rate-divided: the scrubber runs at a fraction of its rate if a node's data is in few groups

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** With 58 MiB in one of six groups, a flipped byte was found after 228 s instead of 89 s.

**Cause:** `StoreScheduler` gives each store an equal share of the rate, and discards the share of one that is empty or between passes.

**Open.** Intended fix: divide the rate by the stores' bytes on disk, or pass an unused share on.

**Test:** `DegradedDiskTest.ScrubberReadsAtItsFullRateIfOneGroupHasAllRecords` is the expected failure.
