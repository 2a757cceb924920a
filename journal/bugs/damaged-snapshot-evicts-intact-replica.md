# damaged-snapshot-evicts-intact-replica: one flipped bit was copied to all replicas, and the intact replica was deleted

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** While the intact replica was down for longer than `replace-after`, a spare copied a damaged snapshot and replaced it. It deleted its
files on its return.

**Cause:** As in [intact-replica-installs-damaged-snapshot](intact-replica-installs-damaged-snapshot.md). A learner with a damaged copy counted as
caught up.

**Fix:** The same rule: no learner receives a damaged copy while a voter may have an intact one. If all voters are damaged, members can still be
replaced.

**Test:** `DamagedSnapshotTest.DamagedCopyDoesNotEvictTheIntactReplica` and `MemberIsReplacedIfEveryVoterIsDamaged`.
