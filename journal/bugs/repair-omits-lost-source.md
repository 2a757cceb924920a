# repair-omits-lost-source: `repair` did not say that the source of a staged copy was lost

**Found by** the simulator's `data-loss` seed 2600000890.

**Symptom.** After several groups had lost every replica, `repair` printed that it discarded two staged copies. The checker allows a change other than an empty bucket only for a lost group.

**Cause.** Both handoffs came from lost groups and were not prepared, so their copies were incomplete. `repair` deleted them and listed the ranges as recreated, which is its rule for a group
without a replica. Only the output lacked the reason.

**Fix.** The line now says `from a lost group`. The checker is unchanged, and the seed passes at 40d7b59 with this change alone.

**Limit.** An incomplete staged copy can hold some of a lost range's records. They are now [retained](repair-discards-staged-copy.md).

**Test.** `InconsistentOwnershipTest.RepairSaysIfTheSourceOfAStagedCopyIsLost`.
