# relay-misses-new-leader-of-moved-key: A relay kept waiting for a paused leader if the key of its look-up had moved (fixed)

**Found by:** an independent model-run audit of recorded client histories, on 9 real nodes with 72 groups, TLS and a tail that moved several times a second.

**Symptom:** While one node was paused, some clients' relayed inserts took 2 to 5 s instead of under one. In one of about 100 pauses, 27 inserts of one client ended as `outcome_unknown`, against guarantee 14.

**Cause:** The answer to a shared look-up had the route of the key's owner, or else that of the group asked about. A relay asks with the key of its latest request. If that key had been handed off,
the answer never named the group's new leader, and the relay kept all its requests for the old one. A client's own poll had the same gap.
Clients used to resend after 750 ms, which hid it. They now [wait for a working relay](../saturated-groups.md) for up to 2.5 s.

**Wrong guess:** that nodes skip polls while look-ups are slow. Servers without that change showed the same latencies. A trace of the late requests then showed a stale leader in a client that had just learned a new owner.

**Fix:** The answer always has the route of the group asked about. The run with the failed inserts had no trace, so that it had this cause is an inference.

**Test:** `RelayFormerLeaderTest.RelayLeavesAPausedLeaderWhoseGroupHasHandedOffTheKey`.
