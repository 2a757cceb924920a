# adopted-learner-shares-process: a sole survivor promoted a learner in its own process, which then acknowledged writes alone

**Found by** an independent model-run test of the fix to [damaged-nominee-deletes-intact-learner](damaged-nominee-deletes-intact-learner.md), which caused it. It was never released.

**How it showed.** A replica was moving between two event loops of one node when the group's other machines were lost. After the
forced recovery, with one node added and stopped again, that process alone acknowledged up to 94 of 100 puts.

**Cause.** The survivor adopted any unfenced learner, even one that was to replace the survivor itself.

**Fix.** It adopts only a learner that is known to run on another host. Any other is removed as before, so its copy cannot repair the survivor's.

**Test.** `SharedHostTest.SoleSurvivorDoesNotPromoteALearnerOnItsOwnHost`.
