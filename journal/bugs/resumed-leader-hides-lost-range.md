# resumed-leader-hides-lost-range: a forced recovery from a leader that had just resumed listed no range

**Found by:** an independent model-run test of the fixes to forced recovery.

**Symptom:** The command exited with 0 and listed nothing, although 800 of 1,000 writes were lost.

**Cause:** It listed only unavailable groups, and the sole survivor [still reported a quorum](resumed-leader-wins-recovery.md).

**Fix:** It also lists a group at risk whose leader is the only voter that answered, unless an earlier command nominated it.

**Test:** `SurvivorSelectionTest.RangeIsListedAlthoughAResumedLeaderReportsAQuorum`.
