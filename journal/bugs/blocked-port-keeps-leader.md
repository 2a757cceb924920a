# blocked-port-keeps-leader: a node whose port was blocked kept its leaderships, and nobody could write to them (partly fixed)

**Found by:** an independent model-run test with firewall rules.

**Symptom:** After one inbound rule on the node with the lowest id, inserts into the groups that it led failed until it was stopped. No record was lost.

**Cause:** Two nodes send their group batches over the connection that the one with the lower id opened. The blocked node thus kept its quorum,
but clients and forwarded writes need its port.

**Fix:** A follower whose calls to the leader have been unacknowledged for 700 ms, or refused within that time, says so in its replies. Once every eligible successor does, the leader hands over.
The balancer pings a node before each transfer to it, and skips it for 10 s if that fails. A transfer is always safe, so the Spin models stand.

**Rejected:** If the follower stopped using the shared connection, the blocked node would count as down, and one more failure would end the quorum.

**Cost:** One wire field, and one round trip before each balancing transfer. Only calls show the fault, so the first write to an idle group can wait for about two attempt timeouts.

**Failed attempts:** The first fix ignored refused connections. An independent model-run test with a `reject` rule then still failed 10 of 13 puts.
The balancer at first avoided only a node to which a call was failing at that moment. Another such test saw it return leadership 11 times in 50 s, each time with a stall of writes.

**Open:** A proxy that acknowledges requests and drops them looks like a slow leader, so a node behind it keeps the leaderships that it has.

**Tests:** `PartialPartitionTest.LeaderThatNobodyCanCallIsReplaced`, `BalancerGivesNoLeadershipToANodeThatRefusesConnections` and `UncallableLeaderTest.IsReplacedIfItRefusesConnections`.
`UncallableLeaderTest.IsReplacedIfOnlyItsRequestsAreDropped` is the expected failure.
