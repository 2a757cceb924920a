# recovery-misses-unknown-node: A forced recovery ignores a node that its seed has never heard of (partly fixed)

**Found by** a model-run reading of the fix for `restarted-seed-misses-successor`, and then reproduced in the simulator.

**Symptom.** A fourth node joined and replaced the third while that was down. The first two were lost, and the third returned unable to reach the fourth.
The command recovered the group from the stale replica, and the newer copy was discarded once the two met. The range was listed as affected.

**Cause.** The survey waits only for silent nodes that its seed knows.

**Fix.** Partial. With `--accept-data-loss` the command line pings all its seeds and sends the ids of those in the same cluster. The command refuses
if it does not know one of them, or takes it for lost.

**What remains.** If the node is stopped, or is not among the seeds, the survivor's state and messages equal those of a run in which nobody joined,
where the recovery must proceed. Only a rule that no node joins while another is down would tell them apart, and it would end the replacement of lost nodes.

**Tests.** `UnknownSuccessorTest.RecoveryWaitsForANodeThatOnlyTheCallerReaches`, `test_recovery_waits_for_a_seed_that_the_survivor_does_not_know`.
`UnknownSuccessorTest.RecoveryWaitsForANodeThatNobodyReaches` is the expected failure.
