# aborted-handoff-stays-open: an aborted handoff to a group that never started stayed open, and hid ownerless keys from two checks

**Found by:** a model-run reading of `DeliverDecision`; reproduced in the simulator.

**Symptom:** The source repeated the decision for good, and could not retire until `repair` closed the attempt. Any open handoff also counted as the
explanation of a gap in the key space, so `status` and `node remove --dead` would not have looked for a group that no running voter knows.

**Cause:** Only the target's confirmation or retirement ended an attempt. A missing route does not prove that the target has staged nothing.

**Fix:** `AssessCompleteness` ignores aborted handoffs. If the target has had no route in two rounds 30 s apart, `AbortedHandoffCollector` asks every node. It ends the attempt if no node holds the target, and too few hosts are silent to hide a group.

**Cost:** one report from every node each 30 s, while such an attempt is open.

**Tests:** `ClassificationTest.Completeness`, and the three `OrphanedRouteTest.AbortedHandoff` tests.
