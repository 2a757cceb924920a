# recovery-skips-group-with-departed-voters: a forced recovery exited with 0 and skipped a group whose survivor knew only former members

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** The range stayed unavailable until the command was repeated, and nothing said so.

**Cause:** A replica looked for its nomination under the dead nodes of its own log. The former members that the same command declared dead had none.

**Fix:** The [nomination](old-disk-repeats-forced-recovery.md) goes to the replica itself, and lists every dead voter.

**Test:** `SurvivorSelectionTest.SurvivorWhoseLogNamesOnlyStoppedFormerNodesRecoversTheGroup`.
