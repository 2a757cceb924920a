# k27-small-disk-cycles-replicas: a node with a small disk lost and regained replicas in a cycle

**Found by:** the work on [full disks](../full-disks.md); a simulated test now shows it.

**Symptom:** In an idle cluster of five nodes with one disk under pressure, 9 of 12 schedules were still replacing members after four minutes,
most of them about 50 a minute. The simulated disk has under 3 MB, so real cycles take longer.

**Cause:** A node under disk pressure gives up its replicas. The pressure then ends, and membership balancing, which ignores capacity, returns
replicas to it.

**Fix:** Nodes gossip how many bytes they can write before disk pressure begins. A move for balance, or off a disk that is not yet full, needs twice the
replica's size of that on its target, which checks again with its current figure. The replacement of a lost member is exempt.

That alone left a cycle in 2 of 80 schedules: rebalancing filled the node's new, nearly empty replicas from several groups at once. It now needs headroom too.

**Cost:** A node with a small disk keeps fewer memberships, and two members may stay in one zone if the third zone has no room. One field in gossip.

**Test:** `UnequalDisksTest.NodeWithASmallDiskStopsLosingAndRegainingReplicas`.
