# repair-onto-full-disk: a rebuild or a drain moved replicas onto a full disk, and every write was then refused

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** With one of four disks full and another node lost or draining, 40 of 40 puts ended as `disk_full`.

**Cause:** Repairs accepted a target at any disk pressure, and one full voter makes its group refuse writes. The target compared the replica with its
free space, but ignored its reserve, the source's unflushed records and the other copies that it was receiving.

**Fix:** A full node replaces no member, and a drain does not count it. Any other node accepts a replica only if twice its size, with the unflushed records, fits
above 9/8 of the reserve. It reserves that space until the copy ends, in one table for all its event loops. `status` names a node that refuses as `no_replica_space`.
The sole survivor of a forced recovery serves nothing without a copy, so that may use the reserve.

**Failed attempts:** The first fix only excluded nodes that were already full. One with 2 MiB above its reserve still took a replica of 3 MiB.
Without the eighth, a drain of 32 small replicas filled its target to within 2 MiB of the reserve.

**Cost:** Such groups stay at two replicas, and such drains wait, until a node has space. That includes a replica that would just fit. Later writes can still fill the disk.

**Test:** `ElasticityTest.NodeWithAFullDiskDoesNotReplaceALostOne`, `ReplicaSpaceTest` and `DiskReservationsTest`.
