# snapshot-open-timeout-slow-link: a replica is never rebuilt if its manifest takes over 1 s to transfer

**Found by:** an independent model-run test of leads in the core.

**Symptom:** A spare node behind a 40 Mbit/s link fetched manifests of 4 MiB again and again, and no group regained its third replica.

**Cause:** The first `OpenSnapshot` call has a fixed timeout of 1 s. Each new fetcher starts with that timeout again, and its reply queues
behind the abandoned ones.

**Open.** Intended fix: transfer the manifest in chunks, which also fixes `snapshot-exceeds-frame`.

**Test:** `ReplicaRebuildTest.GroupWhoseManifestTakesSecondsToTransferIsRebuilt` is the expected failure.
