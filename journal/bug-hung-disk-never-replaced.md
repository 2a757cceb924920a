# hung-disk-never-replaced: a replica whose disk hangs is never replaced

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** A follower with a frozen file system stayed a voter long after `replace-after`. The loss of the leader then made the range
unavailable.

**Cause:** A follower answers heartbeats without its disk, and `MemberManager::FindMemberToReplace` considers only silence and gossip.

**Open.** Intended fix: record since when each voter has been behind without progress, replace it after `replace-after`, and name it in
`status`.

**Test:** `ReplicaRebuildTest.FollowerWithAHungDiskIsReplaced` is the expected failure.
