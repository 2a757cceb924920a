# one-way-cut-fails-write: a write without an image spent its timeout at one node that could not reach the leader (partly fixed)

**Found by** the simulator's `one-failure` profile: seeds 2600001109 and 2600001665, of 2,000 new ones.

**Symptom.** With `broadcast` addressing, the client and one follower could not reach a leader. The other follower could, but a put ended as `outcome_unknown` after 5 s.

**Cause.** The nodes that had failed were recorded in the queue of the misses. A miss backs off outside of that queue, which then ends, or is reset by another key's success.
From its third attempt on, the write therefore always went to the client's home node.

**Fix.** A miss carries the last two nodes that failed it, and avoids them.

**Cost.** Retries for an unavailable range that the image lacks reach more contacts.

**What remains.** Seed 2800030910, one of 2,600 new ones, still ends a put as `outcome_unknown` under one-way cuts with `broadcast` addressing. It was not traced.
During that put the nodes apply thousands of duplicate handoff decisions.

**Tests.** `PartialPartitionTest.WriteWithoutAnImageTriesEveryNode`, and `simulator_one_way_cut`, which replays the second seed.
`simulator_one_way_cut_during_handoffs` is the expected failure.
