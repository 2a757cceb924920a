# recovery-doubles-a-host: a recovered group can keep two replicas in one process

**Found by:** an independent model-run reading of the fixes to forced recovery. It is new in 0.6.0.

**Symptom:** A learner was to replace a voter on its own host. The recovery made both of them voters.

**Cause:** The [nominated learner](bug-recovery-discards-newer-learner.md) takes the place of a dead voter, and only the choice of a new member looked at hosts.

**Fix:** A leader replaces a voter that shares its host with another. Until then, which is one rebuild after that of the dead member, the two are a quorum.

**Open** if only two machines remain: no node can replace either voter, so that process goes on acknowledging writes alone, and `status` does not
say so. The nomination of a learner stays, because without it the learner's writes were lost. Such a group should refuse writes.

**Test:** `NominatedLearnerTest.DoesNotKeepSharingAHostWithAVoter`. Its case with one new machine is an expected failure.
