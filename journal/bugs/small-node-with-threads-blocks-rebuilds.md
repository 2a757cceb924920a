# small-node-with-threads-blocks-rebuilds: a node with many event loops and little space blocked rebuilds that others had room for

**Found by** an independent model-run test of the fix for [repair-onto-full-disk](repair-onto-full-disk.md).

**Symptom.** With a spare node of 16 threads and 70 MiB above its reserve, five groups kept a lost voter, although other nodes had 20 GB free.

**Cause.** A leader makes one offer a second and remembered a refusal for 10 s, for each event loop. One of 16 empty loops thus always ranked first. Besides, a node that
had just refused still counted as a replacement, so the limit of 24 memberships was never raised for the others.

**Fix.** After a refusal for lack of space, a repair first considers only the nodes whose gossiped headroom fits the replica. That refusal applies to the whole process. The
limit is raised if the best node under it has stalled, refused, a fault or a full disk.

**Failed attempt.** Applying that filter to every repair. A new node has no gossiped headroom at first, so after a disk replacement an independent model-run test
found up to 8 of 10 groups rebuilt in the wrong zone.

**Cost.** A node can exceed 24 memberships because another failed briefly.

**Test.** `SmallSpareTest.ManyNodesWithoutSpaceBlockNoRebuildOnALargeOne` and `ReplacedDiskTakesEveryReplicaOfItsZone`.
