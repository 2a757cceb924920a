# slow-clock-hides-backup-points: One backup with a slow clock made the earlier points unreachable (fixed)

**Found by:** an independent model-run test of backup chains.

**Symptom:** All records were erased, and a machine whose clock was a day behind added point 2. `--as-of` with the time of point 1 restored the empty point 2, and no time selected point 1.

**Cause:** `--as-of` took the highest point that ended by that time, which assumes that times ascend.

**Fix:** A point's exact time selects it. Any other time is refused if an earlier point began after it, since one of the two clocks was wrong and the target does not say which.
Ordering the points by time instead would prefer an old point whose clock was fast, or whose run was slow.

**Remainder:** A time between the previous point and the true time of the wrong one still selects the wrong one. The restore prints its times.

**Tests:** `BackupCatalogTest.ListedTimeSelectsItsPointDespiteWrongClocks`, `TimeThatThePointsContradictIsRefused`.
