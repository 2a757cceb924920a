# aborted-handoff-stays-open: an aborted handoff to a group that never started hid ownerless keys from two checks (partly fixed)

**Found by:** a model-run reading of `DeliverDecision`; reproduced in the simulator.

**Symptom:** The source repeats the decision for good. Its range is served and can move, and `repair` closes the attempt. But any open handoff counted as the
explanation of a gap in the key space, so `status` and `node remove --dead` would not have looked for a group that no running voter knows.

**Fix:** `AssessCompleteness` ignores aborted handoffs. The attempt itself stays open until `repair`: a missing route does not prove that the target has staged nothing.

**Cost of that:** a few messages per second, and the source cannot retire.

**Tests:** `ClassificationTest.Completeness`, `OrphanedRouteTest.AbortedHandoffToAGroupThatNeverStartedLosesNothing`.
`AbortedHandoffToAGroupThatNeverStartedEndsWithNoOperator` is the expected failure.
