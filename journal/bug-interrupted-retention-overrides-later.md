# interrupted-retention-overrides-later: An interrupted `config set retention` overrode a later one (partly fixed)

**Found by** an independent model-run test of the fixes to retention.

**Symptom.** `config set retention 1d --accept-data-loss` hung on a node that was cut off, and was interrupted. `1y` then exited with 0 on another node.
When the partition healed, the period became 24 h, and all 100 records were deleted.

**Cause.** A command checked only its deadline before a change, not whether its caller had disconnected.

**Fix.** A command that has changed nothing yet is dropped once its caller has disconnected. One that has begun finishes until its deadline.

**Limit.** If the node cannot see the disconnection, as when the caller is cut off too, the command still runs until its timeout. It then overlaps any command that starts
before that, like [a write whose outcome is unknown](bug-expired-write-lands-after-pause.md).

**Tests.** `RetentionChangeTest.ChangeWhoseCallerHasDisconnectedIsDropped`.
`ChangeWhoseCallerHasDisconnectedUnnoticedIsDropped` is the expected failure: the caller loses power, and its period of one day erases 20 records after `2y` has succeeded.
