# interrupted-repair-lists-no-range: An interrupted `repair` lost its list of changes (partly fixed)

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `repair > FILE` was interrupted in its final `verify`. The file was empty, and the repetition found nothing to change.

**Cause.** Standard output was not flushed. An interruption between the changes and the reply had the same effect.

**Fix.** The list is flushed before `verify`. As [in step 4](bug-interrupted-recovery-lists-no-range.md), the command line prints the plan before any change, and the seed logs each change.

**Limit.** If the command is interrupted before the reply, a change that only a later round has planned is in that log alone.

**Cost.** The plan takes four more listings, and at least 1.5 s.

**Tests.** `LostGroupTest.ListOnlyPreviewsARepair`. No test of the project interrupts the command line.
`InterruptedRepairListsTheRangeThatALaterRoundRecreates` is the expected failure. A group is lost while it hands off some of its keys. The plan only discards their staged copy,
and the second round recreates the group's whole range.
