# hung-disk-never-replaced: a replica whose disk hung was never replaced

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** A follower with a frozen file system stayed a voter long after `replace-after`. The loss of the leader then made the range
unavailable.

**Cause:** A follower answers heartbeats without its disk, and `MemberManager::FindMemberToReplace` considers only silence and gossip.

**Fix:** One mechanism for this and three related bugs; [placement](../../docs/internals/placement.md#stalled-members-and-failing-disks) has its rules. A node
judges its own disk (`DiskHealth`) and reports a fault with every Raft message, so its idle groups move too. A leader counts the time for which a member
answers without working or advancing, and replaces it after `replace-after`.

The design required both other voters to be caught up. That would leave a group with two unreadable disks on one copy for ever. What keeps the last
intact copy is instead the rule for the swap: the learner's files must have passed verification.

**Cost:** A slow disk that passes for a failing one costs a leadership transfer and, after `replace-after`, a copy. Three wire fields and one in gossip.
A disk on which nothing is read or written is not tested.

**Test:** `ReplicaRebuildTest.FollowerWithAHungDiskIsReplaced`, `StalledMemberTest` and `DamagedSnapshotTest.StalledMemberIsNotEvictedForADamagedCopy`.
