# snapshot-waits-for-paused-source: a group is unavailable for 8 s if its leader hangs while it sends a snapshot

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** The third replica was elected at once but could not commit, and a write ended as `outcome_unknown` with only one node down.

**Cause:** `ReplicaSlot::FetchSnapshot` ignores the new leader's offers while a fetcher exists, and that retries its silent source for 6 s
and more.

**Open.** Intended fix: abandon a fetch once a call has timed out and the replica follows another leader.

**Test:** `SnapshotCatchUpTest.WriteSucceedsIfTheLeaderHangsDuringTheTransfer` is the expected failure.
