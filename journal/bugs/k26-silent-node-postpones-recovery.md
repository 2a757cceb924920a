# k26-silent-node-postpones-recovery: Any silent node postpones every forced recovery (open)

**Found by** a model-run review of an earlier release, which documented it as a limit.

**Symptom.** With one unrelated node down, `node remove --dead --accept-data-loss` exits with 3 and recovers no group.

**Cause.** The two lost members may have replaced the survivor by the silent node, and acknowledged writes with it. The survivor's log does not show that, and gossip
does not save routes. Recovering from the survivor would then discard the only copy of those writes.

**Open.** The running nodes have the same state whether or not that happened, so any rule that recovers in one case loses data in the other.
Starting the node, or naming it too, ends the wait. Naming it no longer gives up its data: [`rpstore salvage`](../retained-copies.md) reads its disk, and the runbook merges the writes.

**Peers.** TiKV's Online Unsafe Recovery also plans only after it has collected the metadata of all stores.

The learners of a lost group no longer stay forever: the recovery [nominates them](recovery-discards-newer-learner.md).

**Tests.** `PostponedRecoveryTest.SilentNodeThatNeverHeldTheGroupPostponesNothing` is the expected failure. `LearnerOfALostGroupBecomesItsVoter` covers the learner, and `NamedNodeTest` the merge.
