# drained-host-lets-dead-nodes-serve: With one node drained, two dead nodes of four served behind a partition

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 35 s after the recovered range had accepted a new value, the dead pair returned the old one and acknowledged a put.

**Cause.** A drained host stopped counting at once, so the pair counted three hosts and needed no lease. The precondition was stated in known hosts, and no command checked it.

**Fix.** With three active hosts, the running drained ones stay counted, and leave only with a renewal. That needs two grants however many they are, so they can still be switched off together. Where drains make the dead nodes a majority of a larger cluster, the command [refuses without `--powered-off`](../counted-hosts.md).

**Failed attempts.** Counting a drained host only while it is up does nothing, since the pair sees it as down. Keeping the fourth host was not enough on real processes: it was drained before any round had counted it. Counting exactly one drained host [caused an outage](drained-host-stops-cluster-with-zone.md).

**Cost.** With three active hosts, two of them stop serving if the third is down when the last drained host stops, or fails within one round of that. `safe-to-stop` refuses that stop, and `node remove` ends the wait.

**Tests.** `DrainedHostTest`, `MembershipLeaseTest.MajorityOfTheActiveHostsMustBePoweredOffAfterACancelledDrain`, and the mutant `DRAINS_END_THE_LEASE` of `spec/membership_lease.pml`.
