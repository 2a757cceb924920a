# old-disk-repeats-forced-recovery: one old disk repeated an earlier forced recovery, and replaced the healthy group

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** The survivor of a forced recovery was later restored from a copy of that time. It elected itself in a new generation, and scans returned 500 of 1,000 records.

**Cause:** The permission to recover alone never expired. Two final fences on disk were enough, and gossip kept the nomination for ever.

**Fix:** A replica campaigns with most of its voters fenced only while it is nominated. The command sends the nomination to one incarnation, after the removal is saved, and it is kept only in
memory. It ends with an append from another leader, or with the fence of another voter. The rule is per half of a joint configuration, and not "no other voter is left": a stale voter in a joint
configuration could otherwise be elected with a former member's vote.

Requiring a nomination for every unverified election under a fence was rejected, since two survivors would then need an operator after each reboot.

Cost: a sole survivor that restarts needs the command again. `status` says so, and any dead node's id recovers all groups.

**Tests:** `SurvivorSelectionTest.OldDiskOfTheSurvivorDoesNotRepeatTheRecovery`, `StatusNamesTheCommandThatARestartedSurvivorNeeds` and `CommandIsIncompleteIfTheNomineeRestartsAfterTheSurvey`;
`NominationTest`; `spec/nomination.pml`.
