# slow-voter-blocks-reboot: after a reboot of two machines, one slow disk prevented every election (partly fixed)

**Found by:** an independent model-run test of disk faults.

**Symptom:** With one log whose syncs take 400 ms or more, no group elected a leader, and terms rose by three a second. Nothing was lost.

**Cause:** Unverified replicas need all three votes. Only a candidate backed off, so the fast voter timed out first, and began the next term before the slow vote was durable.

**Fix:** A replica counts the terms since it last knew a leader. That count doubles the timeout of a candidate and of its voters alike. Only timers change, so the Spin models stand.

**Cost:** If a candidate fails after several terms without a leader, its voters wait up to 4.8 s instead of 0.3 s. A vote that takes longer than that still elects nobody.

**Open:** If the leader fails beside a slow follower, every quorum needs that follower. The election and the write then wait for about four of its syncs in sequence. With syncs of 900 ms, a simulated
failover takes 3.8 s, and real ones took 4.3 to 7.4 s, beyond the default timeout. No change of elections was tried.

**Tests:** `FailoverTest.SlowVoterDoesNotPreventAnElectionAfterTwoReboots`. `FailoverTest.WriteFailsOverInTimeBesideASlowFollower` is the expected failure.
