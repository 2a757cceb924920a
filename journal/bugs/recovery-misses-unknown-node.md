# recovery-misses-unknown-node: A forced recovery ignores a node that its seed has never heard of (partly fixed)

**Found by** a model-run reading of the fix for `restarted-seed-misses-successor`, and then reproduced in the simulator.

**Symptom.** A fourth node joined and replaced the third while that was down. The first two were lost, and the third returned unable to reach the fourth.
The command recovered the group from the stale replica, and the newer copy was discarded once the two met. The range was listed as affected.

**Cause.** The survey waits only for silent nodes that its seed knows.

**Fix.** Partial. With `--accept-data-loss` the command line pings all its seeds and sends the ids of those in the same cluster. The command refuses
if it does not know one of them, or takes it for lost.

**What remains.** If the node is stopped, or is not among the seeds, the survivor's state and messages equal those of a run in which nobody joined,
where the recovery must proceed. The two runs differ only after the survivor has stopped, so its disk is the same, and a simulated test confirms that
it receives the same frames. Any rule therefore decides both alike:

| Idea | Objection |
|---|---|
| Refuse if the survivor has not heard from the lost nodes since its start, or lacks a majority of its nodes | That refuses the other run too, which is the ordinary case: a power loss that two of three disks do not survive |
| Let no node replace another that has not saved its id | A lost node saves nothing, so no group would heal without an operator |
| Let the newer copy win once the two meet | The recovered group has acknowledged writes by then, and those would be lost instead |
| Merge the two copies | Both may have acknowledged an `insert` of one key, and an absent key may have been erased |

The operator alone can tell the runs apart, so the command [asks](../counted-hosts.md) for `--remaining-nodes` whenever the dead nodes could have moved replicas without a survivor, and refuses if it knows another number.
The bug now needs a wrong number, or a program that omits `remaining_nodes`.

**Recovery.** The missed node now [retains its copy](../retained-copies.md), and the survivor the state from which it recovered. A three-way merge answers the last objection above: that base
tells an erased key from one that never arrived, and a key that both sides changed is reported. Reads are stale until the operator merges.

**Peers.** TiKV's Online Unsafe Recovery is documented as lossy, and a recovered range may be stale or empty. CockroachDB's procedure has the operator decommission the failed nodes first, so that
they cannot return and conflict with the recovered state (pull request 75489).

**Tests.** `UnknownSuccessorTest.RecoveryWaitsForANodeThatOnlyTheCallerReaches`, `test_recovery_waits_for_a_seed_that_the_survivor_does_not_know`.
`RecoveryWaitsForANodeThatTheOperatorCounts` checks the number. `RecoveryWaitsForANodeThatTheOperatorHasForgotten` is the expected failure for the stale read, and then merges. `MissedSuccessorTest` covers each way in which the node returns, and `StoppedSuccessorTest` checks the argument.
