# k27-small-disk-cycles-replicas: a node with a small disk loses and regains replicas in a cycle

**Found by:** the work on [full disks](full-disks.md); a simulated test now shows it.

**Symptom:** In an idle cluster of five nodes with one disk under pressure, 9 of 12 schedules were still replacing members after four minutes,
most of them about 50 a minute. The simulated disk has under 3 MB, so real cycles take longer.

**Cause:** A node under disk pressure gives up its replicas. The pressure then ends, and membership balancing, which ignores capacity, returns
replicas to it.

**Open.** Intended fix: balance by the fraction of each disk's capacity.

**Test:** `UnequalDisksTest.NodeWithASmallDiskStopsLosingAndRegainingReplicas` is the expected failure.
