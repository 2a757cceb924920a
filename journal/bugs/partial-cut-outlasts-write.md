# partial-cut-outlasts-write: A write spent its timeout while one node had one-way cuts

**Found by:** the audit's simulator seeds: `rpstore_simulator --profile one-failure --seed 7400500166`, on 8cc614f7.

**Symptom:** One of four nodes had one-way cuts for 8.7 s. An insert that began 1.7 s into them ended as `outcome_unknown` after its 5 s, although one failure should fail no write. Other writes succeeded meanwhile.

**Cause:** The links from the client to the leader, and from the leader to one follower, were cut. Only the other follower could forward. After each success the client forgot it, chose the cut follower,
and took its `not_leader` for a redirection to the leader. Frames that the leader pushed made that connection look acknowledged, which stretched two waits from 750 ms to 2.5 s.

**Wrong guess:** That the key was frozen by a move that waited for the cut node.

**Fix:** A client keeps the member that forwarded its last write until that fails. It extends a wait only if TCP is not retransmitting, whatever has arrived.

**Tests:** `PartialPartitionTest.ClientKeepsTheOnlyFollowerThatReachesTheLeader`, and the seed as `simulator_partial_cut`.
