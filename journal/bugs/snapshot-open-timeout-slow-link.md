# snapshot-open-timeout-slow-link: a replica was never rebuilt if its manifest took over a second to transfer

**Found by:** an independent model-run test of leads in the core.

**Symptom:** Behind a link of 40 Mbit/s, six groups were still under-replicated after 80 s, while abandoned replies saturated the link.

**Cause:** The first call has a timeout of 1 s, and its reply carried the whole manifest.

**Fix:** The manifest is [sent in chunks](snapshot-exceeds-frame.md).

**Test:** `ReplicaRebuildTest.GroupWhoseManifestTakesSecondsToTransferIsRebuilt`.
