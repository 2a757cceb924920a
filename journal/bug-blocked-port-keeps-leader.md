# blocked-port-keeps-leader: a node whose port was blocked kept its leaderships, and nobody could write to them

**Found by:** an independent model-run test with firewall rules.

**Symptom:** After one inbound rule on the node with the lowest id, inserts into the groups that it led failed until it was stopped. No record was lost.

**Cause:** Two nodes send their group batches over the connection that the one with the lower id opened. The blocked node thus kept its quorum,
but clients and forwarded writes need its port.

**Fix:** A follower whose calls to the leader have been unacknowledged for 700 ms, or refused within that time, says so in its replies. Once every eligible successor does, the leader hands over.
No leader transfers a group to a node while its own calls to that fail. A transfer is always safe, so the Spin models stand.

**Rejected:** If the follower stopped using the shared connection, the blocked node would count as down, and one more failure would end the quorum.

**Cost:** One wire field. Only calls show the fault, so the first write to an idle group can wait for about two attempt timeouts.

**Failed attempt:** The first fix ignored refused connections. An independent model-run test with a `reject` rule then still failed 10 of 13 puts.

**Open:** The evidence lasts only as long as a failing call, so balancing returns leadership to the blocked node every few seconds, and each return stalls writes for up to 4 s.
That has no expected failure. A remembered failure would need a probe to end it after every restart. A proxy that acknowledges requests and drops them is not detected at all.

**Tests:** `PartialPartitionTest.LeaderThatNobodyCanCallIsReplaced` and `UncallableLeaderTest.IsReplacedIfItRefusesConnections`.
`UncallableLeaderTest.IsReplacedIfOnlyItsRequestsAreDropped` is the expected failure.
