# snapshot-waits-for-paused-source: a group was unavailable for 8 s if its leader hung while it sent a snapshot (partly fixed)

**Found by:** an independent model-run test of stress and resource limits.

**Symptom:** The third replica was elected at once but could not commit, and a write ended as `outcome_unknown` with only one node down.

**Cause:** `ReplicaSlot::FetchSnapshot` ignores the new leader's offers while a fetcher exists, and that retries its silent source for 6 s
and more.

**Fix:** The offer of a new leader replaces a fetch from another member whose latest call has timed out.

**Open:** The transfer starts again, and the group accepts no write until it ends, which exceeds a client's timeout if the snapshot is large.
Only one running replica is current, and a write needs two. A follower that acknowledged entries without the state before them would not be a second copy.

**Tests:** `SnapshotCatchUpTest.WriteSucceedsIfTheLeaderHangsDuringTheTransfer`. The test of that name in `LargeSnapshotCatchUpTest` is the expected failure.
