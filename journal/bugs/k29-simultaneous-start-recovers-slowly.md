# k29-simultaneous-start-recovers-slowly: Writes stay slow for seconds after thousands of idle clients resume at once

**Found by** an independent model-run reading of the tests: `ClientsThatKnowTheLeaderStartAtOnce` allowed 7 s of recovery, and the other disturbances 3 s.

**Symptom.** 2,000 simulated clients that have left their relays resume writing to one route in the same instant. No insert fails, but the longest
of the fourth second took 1.3 to 2.6 s on six schedules of six, against a limit of 250 ms.

**Cause.** Each client sent two direct requests, 200 ms apart, before the look-up at 250 ms gave it a relay. The leader needed 1.75 s for those 4,400 requests,
and the backlog then drained through the relays. [An earlier attempt](../cold-start-hot-groups.md#still-open) gained nothing.

**Fix.** A client that has had no prompt reply for a second sends no second small request while its first is 125 to 500 ms old, unless it has a relay. The
longest insert of the fourth second fell from 0.4 to 1.6 s to 100 to 135 ms, on six schedules.

**Cost.** Such a write waits a few hundred milliseconds longer if only its predecessor is slow. Inserts still take up to 2 s in the first three seconds, and clients that
send several requests within 125 ms gain less.

**Test.** That test, which now has the limit of 3 s. It passes on 17 schedules of 17.
