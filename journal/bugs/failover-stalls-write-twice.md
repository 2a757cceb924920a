# failover-stalls-write-twice: a write with an outdated image waited twice for one silent leader

**Found by:** `FailoverTest` on other schedules, in 3 of 5,050 failovers.

**Symptom:** An insert took up to 608 ms against a limit of 600. None failed.

**Causes,** from a trace of every attempt. In both, the write had already waited for the leader of its key's former group, and the failed node also led the present one.

- The client sent the write to that node again, and waited another 250 ms before its first look-up.
- The followers refused four attempts within 20 ms. The fifth went to a non-member, which forwarded it to the silent leader.

**Fix:** Look-ups start after 50 ms if the leader is already suspected as silent. While a member is unsuspected, a non-member is asked only once the group has failed for 300 ms.
In the same 5,050 failovers, the longest insert now takes 486 ms; 28 took 500 ms or more before.

**Cost:** Earlier look-ups while a node is suspected. If only a non-member can reach the leader, a request finds that path several hundred milliseconds later.

**Tests:** `SilentLeaderTest` and `FailoverTest`.
