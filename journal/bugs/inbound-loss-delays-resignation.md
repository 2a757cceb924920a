# inbound-loss-delays-resignation: a leader that received no packets kept its followers for 2.5 s

**Found by:** an independent model-run test with firewall rules, and `LinkFaultTest.All64OneWayStates...` on offset 802.

**Symptom:** The followers still heard the leader, so they held no election. Writes stalled for 3 s instead of 1 s, and some spent their timeout.

**Cause:** Since [burst-deposes-leader](burst-deposes-leader.md), a leader postponed its resignation for as long as its node had read nothing. That is also true if nothing arrives.

**Fix:** It does so only while the event loop has input that it has not read yet.

**Failed attempt:** Using the loop's busy fraction instead brought the elections in a burst back on 5 of 9 schedules.

**Test:** `PartialPartitionTest.LeaderThatReceivesNothingResignsAfterItsElectionTimeout`.
