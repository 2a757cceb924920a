# k21-partial-partition-fails-writes: writes spend their timeout although one path to the leader works

**Found by:** docs/guarantees.md already named this limit; a simulated test now shows it.

**Symptom:** A leader reaches only one follower, and clients reach neither the leader nor its other follower. The group keeps its quorum, but
about 90 of 100 simultaneous puts end as `outcome_unknown`. With 20 clients, most runs have no failure.

**Cause:** A client finds a working path by timeouts. Why more clients fail more often was not traced; some errors name write relays, which
cannot reach the leader here.

**Open.** Intended fix: let a node that cannot reach the leader refuse at once, and name a member that can.

**Test:** `PartialPartitionTest.WritesReachALeaderThroughItsOnlyConnectedFollower` is the expected failure.
