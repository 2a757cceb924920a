# slow-client-clock-no-failover: a client's wrong clock disables the failover of its first write

**Found by:** an independent model-run test of the replication and handoff protocols.

**Symptom:** With a clock 5 minutes behind and the leader paused, `put` ended as `outcome_unknown` although the new leader answered. Large
imports with a clock one day ahead did the same to later clients with correct clocks.

**Cause:** A client learns the cluster's time only from a refused write. An unanswered first attempt must keep its time, which the
deduplication floor refuses. Under table pressure the floor follows the clients' clocks.

**Open.** Intended fix: send the group's time in the replies that precede a first write, and refuse a client that is far ahead instead of
moving the floor.

**Test:** `ClientReachabilityTest.FirstWriteOfAClientWithASlowClockFailsOver` is the expected failure, for the first trigger.
