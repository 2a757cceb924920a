# interrupted-repair-lists-no-range: An interrupted `repair` lost its list of changes

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `repair > FILE` was interrupted in its final `verify`. The file was empty, and the repetition found nothing to change.

**Cause.** Standard output was not flushed. An interruption between the changes and the reply had the same effect.

**Fix.** The list is flushed before `verify`, and the seed logs each change. The command line prints the plan first, and passes the ids of those changes. The seed makes no others:
it replies with the next plan, and the command line repeats.

The first fix only printed a preview. If a group was lost while it handed off some of its keys, the preview discarded their staged copy, and only the second round recreated the group's range.
One digest of the whole plan was rejected, because splits under load can change a part of the plan in every call.

**Cost.** Each plan of up to 500 changes takes four more listings, and at least 1.5 s.

**Tests.** `LostGroupTest.InterruptedRepairListsTheRangeThatALaterRoundRecreates`. The audit's `lose-group` runs the command line.
