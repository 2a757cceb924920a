# drain-cancel-names-removed-node: `node drain --cancel ADDRESS` failed for a stopped node at the address of a removed one

**Found by** an independent model-run test of 0.7.0.

**Symptom.** It exited with 2, and said that the node was removed and needed an empty directory.

**Cause.** While neither host answered, the address named both.

**Fix.** A removed host that is down comes last, like a dead one.

**Test.** `AgedClusterTest.DrainOfAStoppedNodeIsCancelledAtTheAddressOfARemovedOne`.
