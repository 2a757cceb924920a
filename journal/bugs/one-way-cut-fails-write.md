# one-way-cut-fails-write: a write without an image spent its timeout at one node that could not reach the leader

**Found by** the simulator's `one-failure` profile: seeds 2600001109 and 2600001665, of 2,000 new ones.

**Symptom.** With `broadcast` addressing, the client and one follower could not reach a leader. The other follower could, but a put ended as `outcome_unknown` after 5 s.

**Cause.** The nodes that had failed were recorded in the queue of the misses. A miss backs off outside of that queue, which then ends, or is reset by another key's success.
From its third attempt on, the write therefore always went to the client's home node.

**Fix.** A miss carries the last two nodes that failed it, and avoids them.

**Cost.** Retries for an unavailable range that the image lacks reach more contacts.

**Second cause** (seed 2800030910). A node that cannot reach the leader reports the timeout of each forward after 5 s, and the client took those replies for latency samples.
They raised its attempt timeout from 750 ms to 4.3 s, so a put's second attempt, at another such node, was its last. A forwarded `outcome_unknown` is no longer a sample.

The seed's thousands of duplicate handoff decisions are unrelated. A source that cannot reach the target's leader repeats its decision at the followers, with a
short backoff. They forward it but cannot confirm it, so each repetition is one log entry without effect until the link returns.

**Tests.** `PartialPartitionTest.WriteWithoutAnImageTriesEveryNode` and `WriteFlowTest.TimeoutsOfForwardsDoNotDelayAResend`.
`simulator_one_way_cut` and `simulator_one_way_cut_during_handoffs` replay two of the seeds.
