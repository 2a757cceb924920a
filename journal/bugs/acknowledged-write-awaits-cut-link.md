# acknowledged-write-awaits-cut-link: A write waited for half of any timeout on a link that failed after TCP had acknowledged it (fixed)

**Found by:** an independent model-run review of the [relief of saturated groups](../saturated-groups.md). It was never released.

**Symptom:** The link between a client and a healthy leader failed between a request and its reply. The client took another path after 2.5 s with the default timeout, and after 15 s with one of 30 s. The manual promised 750 ms.
To reproduce it on real processes, stop the leader for 50 ms while a put arrives, and cut the link before it resumes.

**Cause:** A client keeps waiting if a poll finds the leader active and TCP reports no retransmission. The polls go to other nodes, and an idle connection retransmits nothing.

**Why no simulation found it:** a simulated connection reports unacknowledged data whenever its link is cut, even if it has sent none. That is still so.

**Fix:** The wait lasts at most 2.5 s, and the guarantees state that. With the default timeout nothing changes, and the write succeeds on its second path. Another write on the same connection reveals the cut sooner.

## Rejected: a ping on the same connection

Clients and relays pinged a leader whose reply was over 500 ms late, at doubling intervals. The put then took 1.25 to 1.36 s with either timeout.
But a ping costs a saturated leader two packets, and thousands of clients send one together. `HotRouteTest`, five schedules each:

| | Without pings | With them |
|---|---|---|
| Slowest insert when 2,000 idle clients resume, s | 1.6 to 1.9 | 2.3 to 2.5 |
| Failed inserts after three replicas were slowed for 3 s | 736; 8,151; 16; 161; 25 | 4,028; 9,680; 2,672; 5,853; 1,492 |

## Remainder

By reading, a relay has the same gap: with two acknowledged batches in flight it sends nothing, so it refuses further requests as `overloaded` until their timeout of 5 s. That was not reproduced.
