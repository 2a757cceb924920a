# paused-learner-deletes-intact-copy: a learner that stalls during a forced recovery deletes the only intact copy

**Found by** an independent model-run test of the fix to [damaged-nominee-deletes-intact-learner](bug-damaged-nominee-deletes-intact-learner.md). 0.5.0 has it too.

**How it showed.** The nominee had undetected damage, and its learner was paused for 7 s just after the command. The learner then deleted its
replica, and scans of the damaged block failed.

**Cause.** A leader abandons a learner after 5 s without progress, also one that it adopted as the sole unfenced voter.

**Open.** No fix was tried. Waiting for that learner without a limit would block the rebuild. A removed replica should instead retain its files
until a group with two voters has verified its own, which would also fix [former-member-deletes-intact-copy](bug-former-member-deletes-intact-copy.md).

**Test.** `DamagedNomineeTest.PausedLearnerKeepsTheOnlyIntactCopy`, an expected failure.
