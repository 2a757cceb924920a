# backlogged-client-refuses-after-recovery: A few clients refuse inserts for 3 s after their group has recovered (open)

**Found by:** running `SaturatedReplicasGetFewLookUpsAndRecoverWithTheirMachines` on other schedules. It fails on 7 of the offsets 1 to 16.

**Symptom:** The three replicas of a hot route are 12 times slower for 3 s, while 1,000 clients each insert five records a second. The leader has no backlog 2 s after that.
In the fourth second, some of about 5,000 inserts are still refused (3 to 94 in the six runs that we read), as `overloaded: not sent: the group accepts writes too slowly`.

**Cause:** In the three traced runs, the sampled refusals were of inserts that had begun 2.0 to 3.0 s after the recovery, so they are not timeouts of the slow period. The client refuses them itself, without sending them.
[Early shedding](../client-flow-control.md) refuses writes that have waited for a fifth of their timeout. After a pause or a stall of up to 2 s that began during the overload, the next request would have carried them all.

**Narrowed:** A write that has had no attempt is not shed while its queue fits one request. On the offsets 0 to 2 and 6 to 12, the symptom showed on one instead of four.
`WriteFlowTest.WriteThatBeginsAfterAnOverloadOutlastsItsLastPause` tests the rule. An exemption that ended with the group's first refusal did not help.

**Why it is open:** On offset 12, the traced client's relayed request got no reply for 3.4 s after the leader's backlog had gone, and its other writes waited behind it. Why the relay kept it was not traced.
A refused write is not stored, and can be repeated at once.

**Test:** the last, intermittent expectation of that test. Its earlier ones are unchanged, and still fail on those schedules.
