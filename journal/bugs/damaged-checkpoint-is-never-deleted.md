# damaged-checkpoint-is-never-deleted: a node kept the files of a group that it had left if their checkpoint was damaged

**Found by:** an independent model-run test, by reading the code; a simulated test confirmed it.

**Symptom:** The files stayed on the disk, and every start counted a corruption.

**Cause:** Only a snapshot replaces such files, and only a running replica asks whether it was removed.

**Fix:** While gossip does not list the node as a voter, it asks the voters, and deletes the files by the rule for a removed replica: two intact voters on distinct
hosts exclude it. Without their checkpoint, the files can neither supply a repair nor start a recovery. They are also deleted if the group has retired.

**Test:** `GroupDiskTest.DamagedCheckpointOfAFormerMemberIsDeletedOnceTwoVotersAnswer`.
