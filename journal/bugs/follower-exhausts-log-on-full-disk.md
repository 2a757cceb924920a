# follower-exhausts-log-on-full-disk: A follower used up the log space of a full disk (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** With full disks and `changes --follow`, `erase-range` began to fail after about 40 s.

**Cause:** Each window logged a clock entry, and no checkpoint could recycle the log.

**Fix:** While a member's disk is full, the leader answers with its current clock and logs nothing.

**Cost:** Windows meanwhile repeat what was written since that clock.

**Test:** `LogsNoClockWhileTheDisksAreFull`.
