# plain-dead-removal-discards-intact-copy: plain `node remove --dead` discarded the last intact copy

**Found by:** an independent model-run test of losses suspected in a design review.

**Symptom:** Both survivors had a damaged block, and the intact node was down. The command exited with 0, and the block's records were lost.

**Cause:** The command and the survivors' own check looked only at the verified flag, which a damaged replica keeps.

**Fix:** Both count a damaged replica as lost, and the refusal lists the group's ranges although it has a leader. A survivor learns of the other's damage from a probe reply.

Cost: a fence follows the command about 1 s later. One damaged survivor beside an intact one needs the flag until it is repaired.

**Test:** `DamagedSurvivorTest.RemovalOfTheLastIntactCopyNeedsTheFlag`.
