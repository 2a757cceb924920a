# opening-leader-blocks-group: a replica whose state never opened won an election and kept the leadership

**Found by:** an independent model-run test of the [fix for failing leaders](failing-leader-blocks-group.md).

**Symptom:** One of three nodes restarted on a disk on which opening a state directory hung. Groups that elected it refused all writes, and `status` did not name it.

**Cause:** A leader handed over after a failed read, but not while its state was still opening, which had no timeout.

**Fix:** Every impaired leader hands over to a follower that is not. An opening that takes 20 s marks the disk as failing.

**Test:** `GroupDiskTest.ReplicaWhoseStateNeverOpensHandsOverTheLeadership`.
