# k1-dead-nodes-revive-group: nodes that were declared dead serve again behind a partition (partly fixed)

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** Three of five nodes were declared dead while they were stopped. They restarted cut off from the others, returned an overwritten value and acknowledged a write.

**Cause:** They were a majority of the hosts that they knew, and confirmed each other's restart.

**Partial fix:** While two hosts do not answer, and not all of those refuse connections, a restart needs four hosts, or three of which one is itself confirmed. Requiring a host outside each *group* was considered first. It protects only the group of all three:
in a group with two of them, the third dead node is such a host.

The first version applied while even one host was unreachable. `ClusterSurvivesTheLossOfTheInitializingNodeRightAfterInit` and an independent model-run test showed that a cluster of four
then stopped after the loss of one machine and a restart. So three of four still confirm each other.

Cost: in a cluster of five hosts, three that restart together wait while both others are down and one of those is unreachable, until one returns or is declared dead.

**The lease.** Eight dead nodes that are adjacent in id order were a majority of the first one's sample of 15, in a cluster of any size. They still confirm each other, but get no
[membership lease](../membership-lease.md), which needs a majority of all hosts or 15. What a dead majority acknowledges can be read with `rpstore salvage`.

**The refusal.** The command now [computes](../counted-hosts.md) whether a lease stops the nodes, and otherwise refuses until the operator states that they are powered off. The bug needs a false statement.

**Why the rest has no fix.** Take four of seven nodes that restart and reach only each other. In one run the other three are switched off. In another they have declared the four dead and serve.
The four have the same disks and receive the same messages in both, so a rule that serves in the first run serves in the second. Only a rule that waits for every host is safe, and with it one missing machine
would stop any cluster after a restart of all processes. Counting only confirmed hosts is that rule or a deadlock, since nobody is confirmed at first. Time does not help, since the removal can happen at any moment of the downtime.
The same holds for any majority whose other hosts refuse connections, or that never learned of them. So the [precondition](../../docs/guide/forced-recovery.md#precondition) stays.

etcd and TiKV [leave this to the operator](k2-dead-nodes-keep-acknowledging.md) too.

**Tests:** `DeadMajorityTest.ThreeOfFiveNodesDoNotConfirmEachOther`, `AdjacentDeadNodesTest`, `MembershipLeaseTest.MajorityMustBePoweredOff`; `spec/restart_confirmation.pml`. `FourOfSevenNodesDoNotConfirmEachOther` is the expected failure.
