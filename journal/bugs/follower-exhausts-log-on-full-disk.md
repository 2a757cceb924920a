# follower-exhausts-log-on-full-disk: A follower used up the log space of a full disk (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** With full disks and `changes --follow`, `erase-range` began to fail after about 40 s.

**Cause:** Each window logged a clock entry, and no checkpoint could recycle the log.

**Fix:** While a member's disk is full, the leader logs the clock only after a change, or after an eighth of the time for which the disk has been full. That is about 130 entries on the first day. Otherwise it answers with its current clock.

**Wrong guess:** that it need log nothing. [Followers then repeated all recent writes](full-disk-stops-or-floods-changes.md) in every window.

**Cost:** A follower of several groups repeats the others' writes since the full group's last entry.

**Test:** `LogsFewClocksAndRepeatsNothingWhileTheDisksAreFull`.
