# k17-silent-zone-fails-inserts: a few inserts spend their timeout when a zone goes silent under a fast-moving tail

**Found by:** an independent model-run test of the known bugs and leads.

**Symptom:** With `scatter`, 4 KiB buckets and one of three zones paused, 1 to 4 of 123,000 inserts ended as `outcome_unknown`, although
every group kept its quorum.

**Cause:** By reading only: a client discovers each silent node separately, and a write that follows a moving tail meets several in a row.

**Open.** Intended fix: let replies name the nodes that the server finds silent, so that one answer marks the whole zone as suspected.

**Test:** `ClientReachabilityTest.SilentZoneDelaysInsertsOnlyBriefly` is the expected failure. It bounds the delay at 1.5 s, because
simulated inserts reach the timeout too rarely: in 1 of 8 runs with three outages each.
