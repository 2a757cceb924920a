# reverted-group-hides-changes: After all disks of a group were reverted, a window misses new writes (partly fixed)

**Found by:** an independent model-run test of backup chains.

**Symptom:** All three nodes returned to a copy of their directories from before the last backup. Then 2,400 records were imported. The next increment had none and reported a complete point.

**Cause:** The group's clock went back with its log, and only a window advanced it. The writes before that window got a commit time below the cursor.
The [fault model](../../docs/reference/guarantees.md#fault-model) allows the loss of the reverted writes, but these are later ones.

**Fix:** A new leader whose clock is above 0 samples the members' wall clocks, and appends their median before its first write. Writes wait in the queue's sealed entries meanwhile.
That costs one round trip and one entry per election, and nothing in a group whose clock is 0. If two clocks differ by over a second and the third member is down, the writes wait for the sample's timeout of 500 ms.
The leader then takes the later clock, which can only repeat records.

| Rejected | Why |
|---|---|
| Refuse a cursor that is above the group's clock, or return everything for it | Any other window advances the clock first, and hides the gap |
| Log the leader's own wall clock, without a wait | One clock that is behind would hide writes, and one that is ahead would make windows repeat them until real time has caught up |
| Log the clock in groups whose clock is 0 too | Every cluster would store commit times and erasures |

**Still open:** A copy from before the group's first window has clock 0, so nothing on it shows that a cursor exists. The fix also needs wall clocks that have passed the lost clock, and a handoff that commits before the new entry carries the old clock.
No window reports the reverted changes themselves. Run a full backup after a reversion, and restart followers without a cursor.

**Elsewhere:** etcd's revision also goes back with a restored snapshot, so its restore has an option that raises it ([the change](https://github.com/etcd-io/etcd/pull/16029); only an excerpt was read).

**Tests:** `test_increment_after_all_disks_were_reverted_has_the_new_records`, `ChangeWindowTest.FirstWriteOfATermIsAboveTheCursorOfALostLog`, and the expected failure `test_increment_after_a_reversion_to_before_the_first_window`.
