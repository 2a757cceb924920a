# old-pause-disables-failover: after one node's pause had ended, a client's write timed out in the next fault

**Found by:** an independent model-run test of the fix of [forgotten-connections-fail-requests](forgotten-connections-fail-requests.md).

**Symptom:** Ten seconds after a pause of 3 s, puts ended as `outcome_unknown` if a firewall forgot their connections.

**Cause:** Each late reply raised the latency estimate, until an attempt's timeout was 6 s. Only further replies lowered it.

**Fix:** The estimate lapses after 5 s without a slow or paced reply, and late replies count at most once in 20 ms.

**Failed attempt:** Limiting an attempt to a third of the timeout. Writes to a group that needs longer than that were then resent until they failed.

**Cost:** A client that writes to a slow cluster less often than every 5 s resends each write after 750 ms, like a new client.

**Test:** `WriteFlowTest.SlowRepliesOfThePastLeaveTimeForAResend`.
