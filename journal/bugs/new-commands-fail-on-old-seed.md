# new-commands-fail-on-old-seed: In a mixed cluster, new operator commands failed at random

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `compact`, `copies` and `cert list-revoked` exited with 2 and "unknown command" in 45 of 120 calls, whenever the client selected the node of 0.6.0.

**Cause.** Three commands each handled that reply by themselves, and the others did not.

**Fix.** The client handles it once. If the node's hello was of the previous release, it repeats the command on a contact that runs this one. Without such a contact it fails as `unavailable` and names the node.

**Cost.** Up to a second for each silent seed, only after such a refusal.

**Test.** `UpgradeTest.CommandThatAnOldNodeDoesNotKnowIsRepeatedOnAnUpgradedOne`.
