# k2-dead-nodes-keep-acknowledging: two nodes that were only cut off keep acknowledging writes after a forced recovery (partly fixed)

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** An open client got 20 inserts acknowledged by the old group, and they were gone after the partition healed. On one schedule, `ClientThatKnowsOfTheRecoveryRefusesTheOldGroup` also failed.

**Cause:** The command took silence towards the servers for proof that the nodes were stopped. A client learned of dead nodes only from the route of the recovered group, which may have retired.

**First fixes:**

- The command line asks which node ids the names denote, pings each, and refuses if one answers. That costs a second survey, and 2 s for a machine that is off. A program that calls `node-remove` itself has no such check.
- Every image adjustment lists the latest 16 dead event loops, for up to 130 bytes.
- A handoff [ignores dead nodes](handoff-with-dead-node.md).

**The lease.** This entry used to reject a lease, because safety would depend on clocks and a cluster of three has no other host to grant one. The first needs only a bound on their rates, and the second
excludes only that size. With the [membership lease](../membership-lease.md), a dead minority of under 15 hosts stops before its ranges serve elsewhere. What it acknowledged until then is on its disks, and `rpstore salvage` reads it.

**The refusal.** The command [computes](../counted-hosts.md) whether a lease stops the nodes, and otherwise refuses until the operator states that they are powered off. The lease also runs on the boot clock, so a suspension uses it up.

**What remains** needs a false statement. Two of three hosts see the same as when the third has failed, and must serve then. So does any dead majority, or 15 hosts, or a node with `--no-membership-lease`.
Their writes can be salvaged, but their reads are stale.

**Other systems** leave the whole case to the operator. A proposed page of etcd's manual warns that `--force-new-cluster` panics if other members are still alive ([pull request 9177](https://github.com/etcd-io/etcd/pull/9177)).
TiKV's [online unsafe recovery](https://docs.pingcap.com/ja/tidb/v6.2/online-unsafe-recovery) requires that the named stores cannot recover or restart by themselves.

**Tests:** `DeadNodeTest.RemovedPairThatNeverStopsServesNoClient` with 4 and 7 hosts, `MembershipLeaseTest`, `test_dead_pair_that_keeps_running_stops_before_its_range_is_recovered`,
`test_nodes_that_only_the_command_line_reaches_are_not_declared_dead`, `RetiredGroupTest`. With 3 hosts, the first is the expected failure.
