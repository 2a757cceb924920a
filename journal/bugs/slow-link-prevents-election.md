# slow-link-prevents-election: Two survivors never kept a leader at a round trip of 500 ms

**Found by** an independent model-run test of 0.7.0.

**Symptom.** No put succeeded for a minute after the leader had crashed, while the terms kept rising.

**Cause.** A new leader stepped down after 500 ms, before its first reply could arrive. And the jitter stayed at three ticks while the timeout doubled, so distant candidates kept splitting the vote.

**Fix.** A new leader waits as much longer for the first replies as its votes took, up to 2 s. The jitter doubles with the timeout. A first election draws the same timeout as before.

**Test.** `SlowLinkTest.FollowersElectALeaderAtARoundTripOf600Ms`.
