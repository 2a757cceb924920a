# interrupted-retention-overrides-later: An interrupted `config set retention` overrode a later one

**Found by** an independent model-run test of the fixes to retention.

**Symptom.** `config set retention 1d --accept-data-loss` hung on a node that was cut off, and was interrupted. `1y` then exited with 0 on another node.
When the partition healed, the period became 24 h, and all 100 records were deleted.

**Cause.** A command checked only its deadline before a change, not whether its caller had disconnected.

**Fix.** A command that has changed nothing yet is dropped once its caller has disconnected. One that has begun finishes until its deadline.

That missed a node that cannot see the disconnection, as when the caller is cut off too. So no period, with or without the flag, overrides a longer one that its node
did not know when the command arrived. Before, the rule applied only without the flag, and only from the read of the versions on.

[A later fix](repeated-retention-outranks-later.md) extended the rule to every other period.

**Cost.** A shorter period is refused once if its node has missed the previous change.

**Limit.** A command that is delayed before its node handles it equals a new one, like [a write whose outcome is unknown](expired-write-lands-after-pause.md).

**Tests.** `RetentionChangeTest.ChangeWhoseCallerHasDisconnectedIsDropped`, and `ChangeWhoseCallerHasDisconnectedUnnoticedIsDropped`, in which the caller loses power.
