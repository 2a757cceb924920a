# k29-simultaneous-start-recovers-slowly: Writes stay slow for seconds after thousands of idle clients resume at once

**Found by** an independent model-run reading of the tests: `ClientsThatKnowTheLeaderStartAtOnce` allowed 7 s of recovery, and the other disturbances 3 s.

**Symptom.** 2,000 simulated clients that have left their relays resume writing to one route in the same instant. No insert fails, but the longest
of the fourth second took 1.3 to 2.6 s on six schedules of six, against a limit of 250 ms.

**Cause.** The clients send directly until their first poll, which saturates the leader for two seconds. The backlog then drains through the relays.

**State.** Open. [One attempt](cold-start-hot-groups.md#still-open) gained nothing. What remains is the capacity of a cold start, and loses or fails no request.

**Test.** That test has the limit of 3 s as an expected failure, and still requires the recovery within 7 s.
