# backlogged-client-refuses-after-recovery: A few clients refuse inserts for 3 s after their group has recovered (open)

**Found by:** running `SaturatedReplicasGetFewLookUpsAndRecoverWithTheirMachines` on other schedules. It fails on 7 of the offsets 1 to 16.

**Symptom:** The three replicas of a hot route are 12 times slower for 3 s, while 1,000 clients each insert five records a second. The leader has no backlog 2 s after that.
In the fourth second, some of about 5,000 inserts are still refused (3 to 94 in the six runs that we read), as `overloaded: not sent: the group accepts writes too slowly`.

**Cause:** In the three traced runs, the sampled refusals were of inserts that had begun 2.0 to 3.0 s after the recovery, so they are not timeouts of the slow period. The client refuses them itself, without sending them.
That fits [early shedding](../client-flow-control.md): once a write has waited in vain, the client refuses those that have waited for a fifth of their timeout. Why its queue still takes that long was not traced.

**Why it is open:** The same rule sheds load under a lasting overload, so a change needs the overload benchmarks again. A refused write is not stored, and can be repeated at once.

**Test:** the last, intermittent expectation of that test. Its earlier ones are unchanged, and still fail on those schedules.
