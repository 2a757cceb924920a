# remove-ignores-kept-replica: `node remove` succeeded for the node with the only other copy of a sole survivor

**Found by** an independent model-run test of the fix for `former-member-deletes-intact-copy`.

**Symptom.** The command exited with 0, so the operator would discard the only repair source of an unverified replica.

**Cause.** Every copy outside an available group counted as a leftover, and a sole survivor is available.

**Fix.** A group with fewer than two intact voters needs every node that holds a copy.

**Test.** `RecoveryRunbookTest.NodeWithTheOnlyOtherCopyOfASoleSurvivorIsNotRemoved`.
