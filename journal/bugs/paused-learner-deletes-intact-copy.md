# paused-learner-deletes-intact-copy: a learner that stalled during a forced recovery deleted the only intact copy

**Found by** an independent model-run test of the fix to [damaged-nominee-deletes-intact-learner](damaged-nominee-deletes-intact-learner.md). 0.5.0 has it too.

**How it showed.** The nominee had undetected damage, and its learner was paused for 7 s just after the command. The learner then deleted its
replica, and scans of the damaged block failed.

**Cause.** A leader abandons a learner after 5 s without progress, and the learner believed that sole voter.

**Fix.** That of [former-member-deletes-intact-copy](former-member-deletes-intact-copy.md): the abandoned learner keeps its replica and is a repair source.
A nominee frees none of its log until it has a second voter, and a damaged replica none while a former member answers. Waiting for the learner
without a limit was rejected, since it would block the rebuild.

**Limit.** A learner that returns only after the rebuilt group's next checkpoint retains its files, but repairs nobody.

**Test.** `DamagedNomineeTest.PausedLearnerKeepsTheOnlyIntactCopy`.
