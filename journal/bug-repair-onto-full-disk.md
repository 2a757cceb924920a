# repair-onto-full-disk: a rebuild or a drain moved replicas onto a full disk, and every write was then refused (partly fixed)

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** With one of four disks full and another node lost or draining, 40 of 40 puts ended as `disk_full`.

**Cause:** Repairs accepted a target at any disk pressure, and one full voter makes its group refuse writes.

**Fix:** A full node replaces no member, except for the sole survivor of a forced recovery, and a drain does not count it. A target just above the
reserve can still fall below it with the replica.

**Cost:** Such groups stay at two replicas until a node has space.

**Test:** `ElasticityTest.NodeWithAFullDiskDoesNotReplaceALostOne`.
`DrainMovesNoReplicaThatFillsTheTargetDisk` is the expected failure: a drain moves 3 MiB to a node with about 2 MiB above its reserve, and a put then ends as `disk_full`.
