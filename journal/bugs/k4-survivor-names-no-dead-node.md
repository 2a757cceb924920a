# k4-survivor-names-no-dead-node: the only replica of a group could not be recovered if its log named no dead node

**Found by:** a model-run review of an earlier release, which documented it as a limit.

**Symptom:** The group had moved to other nodes while the survivor was down, and those were lost. The documented exit was to declare the survivor dead, which discarded the last copy.

**Cause:** Only a fence started a recovery, and only a fence let the former members rejoin to vote.

**Fix:** The nominee replaces each voter that runs without a replica by a dead node, and former members no longer rejoin.

| Option | Verdict |
|---|---|
| Let them rejoin without a fence | They fetch the nominee's checkpoint without its log, and two of them can then elect each other. The earlier rejoining had that race too |
| Fence them | They could never hold that group again, which a small cluster cannot afford |
| **Substitute dead nodes** | Chosen. Each member that left has a successor, which is dead or has a newer log, so there are enough |

What remains: if a successor runs but has lost its replica too, a substitute is missing. The command then names the former member and exits with status 3, until that is declared dead. No record is lost.

**Tests:** `SurvivorSelectionTest.SurvivorWhoseLogNamesNoDeadNodeRecoversTheGroup`, `RecoveryConfigurationTest`; `spec/nomination.pml`.
