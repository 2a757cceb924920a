# clock-fetch-reads-as-overload: A first put that ran out of time blamed an overload (fixed)

**Found by** a model-run comparison with the client of 0.6.0, through a proxy that delays requests.

**Symptom.** A put to an idle group failed with `overloaded: not sent: the group accepts writes too slowly`.

**Cause.** Its first request only fetched [the leader's clock](../write-deadlines.md), and the reply came too close to the timeout for a second one. The client takes a write
that expires in the queue of a healthy group for a sign of overload.

**Fix.** If the client could have sent it at once, the put fails with `unavailable`, and the message names the clock.

**Test.** `WriteDeadlineTest.PutThatGetsTheClockTooLateReportsNoOverload`.
