# unreadable-disk-never-replaced: a replica that its own disk cannot repair never moves to a spare node (open)

**Found by:** an independent model-run test of the fixes for damage and disks. 0.5.0 has it too.

**Symptom:** Every segment read on one of four nodes failed, while its log writes worked. After 60 s its six groups still had two healthy replicas,
and it fetched their snapshots again and again. No request failed.

**Cause:** The replica answers Raft messages, and `FindMemberToReplace` considers only silence and gossip.

**Remainder:** No fix was tried. The intended one replaces a voter that has been damaged for `replace-after`, while the two others are healthy. It
must also make that node ineligible: without memberships it would be every leader's first choice, as in
[suspended-node-looks-healthy](bug-suspended-node-looks-healthy.md).

**Test:** `ReplicaRebuildTest.FollowerThatCannotReadAnySegmentFileIsReplaced` is the expected failure.
