# acknowledged-write-awaits-cut-link: A write waited for half of its timeout on a link that failed after TCP had acknowledged it (fixed)

**Found by:** an independent model-run review of the [relief of saturated groups](../saturated-groups.md). It was never released.

**Symptom:** The link between a client and a healthy leader failed between a request and its reply. The client took another path after half of its timeout, instead of after about one attempt.

**Cause:** A client keeps waiting if a poll finds the leader active and TCP reports no retransmission. The polls go to other nodes, and an idle connection retransmits nothing.
A relay relied on the same signal, and sends nothing while two batches are in flight, so by reading it could keep its clients for up to 5 s.

**Why no simulation found it:** a simulated connection reports unacknowledged data whenever its link is cut, even if it has sent none. That is still so.

**Fix:** `LinkProbe` pings the leader on the same connection once a reply is over 500 ms late, at doubling intervals. A ping is smaller than the resend that it replaces, and adds no log entry.
Limiting the wait instead would bring back the duplicates that keep a saturated group saturated.

Real processes with TLS: the leader is stopped for 50 ms while a put arrives, and its link to the client is cut before it resumes.

| Timeout | Latency before, ms | After, ms |
|---|---|---|
| 5 s | 2,502 to 2,509 | 1,253 to 1,357 |
| 30 s | 15,013 and 15,017 | 1,256 and 1,261 |

**Tests:** `ClientWriteTest.WriteThatWaitsForAnActiveLeaderProbesItsLinkAtDoublingIntervals`, `RelayFormerLeaderTest.RelayProbesTheLinkToALeaderThatDoesNotReply`.
