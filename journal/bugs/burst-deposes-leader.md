# burst-deposes-leader: a burst of client packets that outlasted the election timeout deposed a working leader

**Found by** `SaturationTest.GroupKeepsItsLeaderForAMinuteAndStillSplitsAndHandsOff/Small`, which failed on one schedule in 10 to 40.

**How it showed.** Three saturated nodes held three elections within two seconds of a handoff. No write was lost.

**Causes.** A node counted the time that messages waited in its own queue as silence of their senders. Its leaders resigned, and its followers campaigned.
Also, a shared look-up derived its timeout from the queue delay without a bound. One that started in a burst waited for many seconds after its requests had expired,
and then answered 8,192 waiters at once, which was the next burst.

**Fix.** The election timeout grows by the decaying peak of the queue delay. A leader's resignation also waits for as long as its node has read nothing newer,
which covers a loop that is busy sending. Each adds at most 2 s. A follower in that state repeats its last reply while a heartbeat is overdue.
The leader still refuses writes after 300 ms, and reports its missing quorum after 500 ms.
A look-up's round lasts at most a second. Only timers change, so the Spin models stand.

**Failed attempts.** The mean queue delay alone is zero while a loop only sends. Remembering it for 10 s missed a node's first burst of replies, and would have slowed every
failover after one. Skipping ticks would slow the failover of any loaded node. Resigning at once while a write is pending brought the elections back on 2 of 20 schedules.

**Cost.** A failover takes longer by the followers' queue delay. The first version also [delayed the resignation of a leader that receives nothing](inbound-loss-delays-resignation.md).

**Limit.** This was measured only in simulation, whose nodes read packets in arrival order. A real loop reads its peers' connections first, so fewer of its messages wait.
A real loop that spends 300 ms in one iteration sends no heartbeat, and is replaced like a paused one.

**Tests.** `ClientBurstTest.GroupKeepsItsLeaderWhileItsNodeReceivesTheBurst`, `ElectionTest.LeaderWithUnreadMessagesResignsLaterButWithinABound`.

**Related.** A tick that followed a late one within a millisecond counted as 50 ms of silence. It no longer counts.
`FailureDetectionTest.StalledFollowerDoesNotCountUnreadHeartbeatsAsSilence` shows that in one phase of the timer.
