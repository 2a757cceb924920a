# removed-nominee-is-not-awaited: A stale group took the ranges of a removed node that a forced recovery had nominated

**Found by** an independent model-run test of the forced recovery's fixes.

**Symptom.** A removed node was started for a forced recovery, became a nominee, and crashed. Another recovered group confirmed its older copy of a range, and the newer one was deleted.

**Cause.** The fix of [removed-nodes-block-reboot](removed-nodes-block-reboot.md) made the confirmation ignore removed nodes. The proof that no group needs such a node ends with its nomination.

**Fix.** That fix is undone.

**Cost.** removed-nodes-block-reboot is open again.

**Test.** `ForcedRecoveryTest.StaleGroupWaitsForARemovedNomineeThatHasCrashed` reads the older value if the confirmation ignores removed nodes.
