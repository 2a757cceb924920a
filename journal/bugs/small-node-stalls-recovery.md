# small-node-stalls-recovery: a forced recovery never finished if the added node had fewer threads than the survivor

**Found by:** an independent model-run test of forced recovery.

**Symptom:** Two of three nodes with eight threads were lost, and a node with one thread was added. Every range stayed withheld.

**Cause:** Most groups were then surplus, and a surplus group gets no replica on an event loop with 24 memberships, since it is about to retire.
A sole survivor cannot retire without a second replica, and no other group can confirm its ranges meanwhile.

**Fix:** A group with one unfenced voter is rebuilt like one that is not surplus.

**Cost:** The small node holds a replica of every such group until that has retired.

**Test:** `ReplicaRebuildTest.SurplusGroupsOfASoleSurvivorAreRebuiltOnOneEventLoop`.
