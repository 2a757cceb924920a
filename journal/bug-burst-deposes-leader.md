# burst-deposes-leader: a burst of client packets that outlasts the election timeout deposes a working leader

**Found by** `SaturationTest.GroupKeepsItsLeaderForAMinuteAndStillSplitsAndHandsOff/Small` on other schedules. It fails on 1 of
offsets 0 to 23 with 0.5.0's protocols, and failed on 2 of offsets 0 to 15 during the work on 0.6.0, so any change of the schedule can make it fail.

**How it showed.** Three saturated nodes held three elections within two seconds of a handoff. No write was lost.

**Cause.** In the run that was traced, 1,000 clients turned to the handoff's target at once. At the test's 300 µs per packet its node
then handled nothing else for 330 ms, which exceeds the election timeout of 300 ms. Pacing acts only on a client's next request.

**Open.** No fix was tried. A longer election timeout would slow every failover. The followers could instead extend theirs while the
leader reports a saturated CPU, but that changes elections and needs its own model and tests.

**Test.** `ClientBurstTest.GroupKeepsItsLeaderWhileItsNodeReceivesTheBurst`, an expected failure.
