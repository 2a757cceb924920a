# two-damaged-blocks-never-heal: damage on two replicas stays if the intact third one needs a snapshot (partly fixed)

**Found by:** an independent model-run test of damaged files.

**Symptom:** One member is stopped while its group's log moves on. A bit then flips in a different block on each of the other two. The third returns, installs a damaged
snapshot, and the group never becomes healthy. Gets succeed at first. After an `insert` of a key in a damaged block, reads of that block can fail with all nodes up. No answer was wrong.

**Cause:** A repair copies a whole replica, from one that is undamaged and whose state the damaged replica's log can bring up to date. The third is too old for that, and
the other two are each damaged. By reading, a follower that cannot apply an `insert` then stops serving its intact copy of the leader's damaged block.

**Failed attempt:** A damaged replica kept its log, and accepted a repair from any member at or after the log's start. The expected failure stayed, because that log
is compacted before the damage appears. It might help after a short outage, which was not tested, but the returning member's own fetch races with the repair. It
would also accept older states from members, whose history is not checked as a former member's is, so it was dropped.

**Fix:** Each damaged replica rebuilds its file from that file's [parity](../segment-parity.md).

**Beyond the parity,** each damaged replica finds the key ranges of its damaged blocks, and a follower sends them to its leader (`DamagedRangeMover`). The leader hands those that it can read to other groups. The follower's blocks are then garbage, and
it repairs the others. That needs no new log entry and no change of leader. Blocks cannot be exchanged instead, since replicas flush and compact independently.

**Cost:** A replica that stays damaged reads all its files once more, for at most 5% of the time.

**Open:** Keys that the leader cannot read either stay, so overlapping damage needs the remedy. So does a cluster in which no other group can take a range, as with one of three nodes down.

**Remedy:** No file with an intact copy is deleted, and `rpstore salvage` [recovers the range](../../docs/guide/damage.md#damage-that-no-replica-can-repair) from the replica that can read it.

**Peers:** CockroachDB stops a node that finds a damaged table; repairing single replicas is its open issue 67568. TiKV's remedy for a range whose replicas are damaged is Online Unsafe
Recovery, which its manual calls lossy.

**Tests:** `DoubleDamageTest`.
