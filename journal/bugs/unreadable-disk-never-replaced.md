# unreadable-disk-never-replaced: a replica that its own disk could not repair never moved to a spare node

**Found by:** an independent model-run test of the fixes for damage and disks. 0.5.0 has it too.

**Symptom:** Every segment read on one of four nodes failed, while its log writes worked. After 60 s its six groups still had two healthy replicas,
and it fetched their snapshots again and again. No request failed.

**Cause:** The replica answers Raft messages, and `FindMemberToReplace` considers only silence and gossip.

**Fix:** A damaged or closed replica counts as [stalled](hung-disk-never-replaced.md), unless its repair gets further than before. A damaged leader
hands over to an intact follower, which then replaces it. The node remembers that it could not store snapshots, so it attracts no replica.

**Cost:** That memory ends after ten minutes. The node is then given replicas again, until it fails again.

**Test:** `ReplicaRebuildTest.FollowerThatCannotReadAnySegmentFileIsReplaced`, and `StalledMemberTest.TwoMembersThatCannotReadAreBothReplaced`.
