# write-forwarded-to-paused-leader-waits: A write waited 2.5 s if the follower that had forwarded it was elected

**Found by** a model-run test, which traced the recorded `pause-delays-writes-3s` to this.

**Symptom.** An idle client wrote to a former leader, which forwarded to the paused one and then won the election. 7 of 24 inserts took 2.5 s.

**Cause.** The client's look-ups named its recipient as the active leader, so it took the write for queued there. The recipient still waited for its forward.

**Fix.** The client resends a stalled write if its recipient leads in a later term than the one that it knew.

**Cost.** At most one duplicate of a slow request for each election, within the retry budget.

**Test.** `MovedRangeWriteTest.WriteIsResentOnceItsForwarderIsElected`.
