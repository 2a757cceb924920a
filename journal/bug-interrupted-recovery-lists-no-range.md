# interrupted-recovery-lists-no-range: An interrupted forced recovery and its repetition printed no range (partly fixed)

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `node remove --dead --accept-data-loss` was interrupted after its first change, and the recovery went on. The repetition found no group at risk, so 300 records were lost in unlisted ranges.

**Cause.** The ranges were only in the final reply.

**Fix.** The command line first asks for them with `list_only`, and prints and flushes them. It prints them again if the final reply has others.

**Limit.** If a further group comes to be at risk between the two calls, and the second is interrupted, only the seed's log has its ranges. The runbook names that line.
Refusing until two listings agree was rejected, because a slow listing ends at another key each time and would block the recovery.

**Cost.** A second survey and listing.

**Tests.** `test_lost_quorum_is_recovered_only_on_request`, `NodeCommandsTest.ListOnlyPreviewsAForcedRecovery`.
`LostGroupTest.InterruptedRecoveryListsAGroupThatCameAtRiskAfterThePreview` is the expected failure. One member is lost and one lags, and the third returns with an old disk
between the calls. An acknowledged write is lost, and neither the preview nor the repetition lists a range.
