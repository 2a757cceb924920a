# delayed-retention-deletes: A paused node applied an expired `config set retention` over a later one

**Found by** an independent model-run test of the operator's cluster commands.

**Symptom.** The node that ran `config set retention 1d` was paused in its survey. The command timed out, the operator set
`2y`, and clients wrote 30-day-old keys. The node resumed, published `1d`, and all 200 records were deleted.

**Cause.** The setting's version was the wall time at publication, so the command that published last won. Nothing checked the deadline.

**Fix.** One protocol for every setting (`src/settings/setting_change.h`): read the version from a majority, reserve a higher
one on a majority, check the deadline, publish, and wait for confirmation. A command that starts after an earlier one's deadline
sees that one's reservation, so a pause after the check is harmless too. The deadline counts from the kernel's receipt of the request.

Rejected:

- A deadline check alone misses a pause after it, and a node that publishes while it is cut off.
- A version from the time at the start still lets a clock that is ahead win.
- `base + 1 + period` without a reservation deletes nothing, but a delayed longer period undoes a later shorter one. The offset
  remains, since it decides safely if a restart on full disks has lost the reservation.

`init` gives its settings version 1, so a paused second `init` cannot override a later change either.

**Cost.** Every `config set` needs a majority of the nodes, three round trips and two syncs.

**Tests.** `RetentionChangeTest.NodeThatIsPausedInItsSurveyDropsTheChange`, `DelayedRetentionChangeTest`.
