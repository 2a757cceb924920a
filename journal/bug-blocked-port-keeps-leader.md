# blocked-port-keeps-leader: a node whose port was blocked kept its leaderships, and nobody could write to them

**Found by:** an independent model-run test with firewall rules.

**Symptom:** After one inbound rule on the node with the lowest id, inserts into the groups that it led failed until it was stopped. No record was lost.

**Cause:** Two nodes send their group batches over the connection that the one with the lower id opened. The blocked node thus kept its quorum,
but clients and forwarded writes need its port.

**Fix:** A follower whose calls to the leader have been unacknowledged for 700 ms says so in its replies. Once every eligible successor does, the leader hands over.
No leader transfers a group to a node that it cannot call. A transfer is always safe, so the Spin models stand.

**Rejected:** If the follower stopped using the shared connection, the blocked node would count as down, and one more failure would end the quorum.

**Cost:** One wire field. Only calls show the fault, so the first write to an idle group can wait for about two attempt timeouts.

**Test:** `PartialPartitionTest.LeaderThatNobodyCanCallIsReplaced`. Its earlier form dropped single requests on working connections, which no firewall rule does.
It now drops all packets to the port.
