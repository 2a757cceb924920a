# recovery-doubles-a-host: a recovered group acknowledged writes with two replicas in one process

**Found by:** an independent model-run reading of the fixes to forced recovery. It was never released.

**Symptom:** A learner was to replace a voter on its own host. The recovery made both of them voters, and that process then acknowledged writes alone.

**Cause:** The [nominated learner](recovery-discards-newer-learner.md) takes the place of a dead voter, and only the choice of a new member looked at hosts.

**Invariant:** A leader appends a command only while its unfenced voters run on distinct hosts, so every quorum that commits it spans two.

**Fix:** `RaftReplica::Propose` refuses otherwise. The leader replaces one of the two before any dead voter, so one further machine ends the refusal.
`status` counts a group's healthy voters by host. Elections and quorums are unchanged, and so are the Spin models.

**Failed attempt:** Replacing one of the two after the dead voter needs three machines, and acknowledged writes on one disk until then.

**Cost:** The group serves nothing until that replacement. If another voter has survived too, the replacement needs a third machine.

**Test:** `NominatedLearnerTest.AcknowledgesNoWriteWithOnlyAVoterOnItsHost`, with one and two new machines.
