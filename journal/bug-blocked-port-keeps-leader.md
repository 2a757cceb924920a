# blocked-port-keeps-leader: a node whose port is blocked keeps its leaderships, and nobody can write to them

**Found by:** an independent model-run test with firewall rules.

**Symptom:** After one inbound rule on the node with the lowest id, inserts into the groups that it leads fail until it is stopped. No record is lost.

**Cause:** Two nodes send their group batches over the connection that the one with the lower id opened. The blocked node thus keeps its quorum,
but clients and forwarded writes need its port.

**Open.** No fix was tried. A follower whose own connection to the leader stays unacknowledged could stop using the shared one, which would cause an election.

**Test:** `PartialPartitionTest.LeaderThatNobodyCanCallIsReplaced` is the expected failure. It drops the requests to the leader, and not whole connections.
