# recovery-doubles-a-host: a recovered group could keep two replicas in one process

**Found by:** an independent model-run reading of the fixes to forced recovery. It was never released.

**Symptom:** A learner was to replace a voter on its own host. The recovery made both of them voters.

**Cause:** The [nominated learner](bug-recovery-discards-newer-learner.md) takes the place of a dead voter, and only the choice of a new member looked at hosts.

**Fix:** A leader replaces a voter that shares its host with another. Until then, which is one rebuild after that of the dead member, the two are a quorum.

**Test:** `SharedHostTest.RecoveredGroupEndsOnThreeHosts`.
