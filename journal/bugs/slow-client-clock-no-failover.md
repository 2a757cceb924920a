# slow-client-clock-no-failover: a client's wrong clock disabled the failover of its first write

**Found by:** an independent model-run test of the replication and handoff protocols.

**Symptom:** With a clock 5 minutes behind and the leader paused, `put` ended as `outcome_unknown` although the new leader answered. Large
imports with a clock one day ahead did the same to later clients with correct clocks.

**Cause:** A client learned the cluster's time only from a refused write. An unanswered first attempt must keep its time, which the
deduplication floor refuses. Under table pressure the floor follows the clients' clocks.

**Fix:** A node's welcome frame has the interval that its clock and those of two hosts span, and a client moves its time into that interval before its
first write. One node's time would not do, since that clock may be the wrong one. The monotonic clock keeps the time from being set back later. No mutation gets a
new time after an unanswered attempt. Refusing clients that are far ahead was rejected: a leader with a slow clock would refuse all correct ones.

**Cost:** A ping before the first write of a client with one seed. A clock that jumps ahead is corrected only at the client's next connection.

**Test:** `ClientClockTest`.
