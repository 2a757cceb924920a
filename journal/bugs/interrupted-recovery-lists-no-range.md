# interrupted-recovery-lists-no-range: An interrupted forced recovery and its repetition printed no range

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `node remove --dead --accept-data-loss` was interrupted after its first change, and the recovery went on. The repetition found no group at risk, so 300 records were lost in unlisted ranges.

**Cause.** The ranges were only in the final reply.

**Fix.** The command line first asks for them with `list_only`, and prints and flushes them. That alone missed a group that came to be at risk between the two calls.
So the list has an id, a hash of the groups to recover. The seed changes nothing unless that id is still current, and otherwise returns the new list, which is printed in turn.

Comparing the ranges was rejected, because a slow listing ends at another key each time and would block the recovery.

**Cost.** A second survey and listing, and one more whenever the groups at risk have changed.

**Tests.** `test_lost_quorum_is_recovered_only_on_request`, `NodeCommandsTest.ListOnlyPreviewsAForcedRecovery` and `LostGroupTest.InterruptedRecoveryListsAGroupThatCameAtRiskAfterThePreview`.
