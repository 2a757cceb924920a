# founded-group-is-listed-as-waiting: `node confirm-disks` listed a group that was founded during its survey

**Found by:** seed 7200400054 of the simulator's profile `site-power-loss`, on 5e0c7c24.

**Symptom:** The output listed a new, empty group as waiting, with "has no replica" for its voters. It served without the command, and no key was affected.

**Cause:** The nodes' reports preceded the replicas, and the group's route arrived before the last report. Voters without a replica look like a permanent obstacle, so the command did not ask again.

**Fix:** It surveys once more for each waiting group in which an answering voter has no replica. Leaving out groups that no report names would hide one whose disks were all emptied.

**Test:** `ConfirmDisksTest.ListsNoGroupThatIsFoundedDuringTheSurvey`, which delays the reports while nodes join. Two of its 150 commands listed such a group before.
