# k21-partial-partition-fails-writes: writes spent their timeout although one path to the leader worked

**Found by:** docs/reference/guarantees.md already named this limit; a simulated test then showed it.

**Symptom:** A leader reaches only one follower, and clients reach neither the leader nor its other follower. The group keeps its quorum, but
about 90 of 100 simultaneous puts ended as `outcome_unknown`.

**Cause:** So many stalled clients make the group count as hot, and their look-ups give them relays. Relays are no members, so none reached the
leader, and a client replaced one silent relay by the next. It bypassed them in only one retry of 16, so as not to flood a leader that is merely slow.

**Fix:** A relay whose packets the leader's host has not acknowledged for 600 ms says so. That tells a cut link from a slow leader. After two
such relays, or one if it cannot reach the leader itself, the client tries the group's members for the length of a timeout.

**Cost:** One wire field. In such a partition a hot group's followers forward each write by itself. A client still finds the links that it lacks by one timeout of 750 ms each.

**Test:** `PartialPartitionTest.WritesReachALeaderThroughItsOnlyConnectedFollower`.
