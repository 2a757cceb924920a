# retention-lags-after-leader-change: Each change of leader delayed expiry further

**Found by** an independent model-run test of the replication and handoff protocols.

**Symptom.** With frequent leader changes, records outlived the period by ever more.

**Cause.** A new leader's first proposal was credited with about a second, and its next one came up to 10 s later. A leader that was
replaced before then lost that time for the cutoff.

**Fix.** While the rate limit holds the cutoff back, the leader proposes one every second.

**Cost.** One small log entry per second for a group that is catching up.

**Test.** `RetentionTest.FrequentLeaderChangesDoNotDelayExpiry`.
