# reverted-group-hides-changes: After all disks of a group were reverted, a window missed new writes

**Found by:** an independent model-run test of backup chains.

**Symptom:** All three nodes returned to a copy of their directories from before the last backup. Then 2,400 records were imported. The next increment had none and reported a complete point.

**Cause:** The group's clock went back with its log, and only a window advanced it. The writes before that window got a commit time below the cursor.
The [fault model](../../docs/reference/guarantees.md#fault-model) allows the loss of the reverted writes, but these are later ones.

## A copy with a clock

A new leader whose clock is above 0 samples the members' wall clocks, and appends their median before its first write. Writes wait in the queue's sealed entries meanwhile.
That costs one round trip and one entry per election. If two clocks differ by over a second and the third member is down, the writes wait for the sample's timeout of 500 ms.
The leader then takes the later clock, which can only repeat records.

A handoff's target does the same before it activates the range, unless both clocks are 0. The source may have committed before its own new entry, and a target that no window reads may have a clock from long ago.

| Rejected | Why |
|---|---|
| Log the leader's own wall clock, without a wait | One clock that is behind would hide writes, and one that is ahead would make windows repeat them until real time has caught up |
| Hold the source's handoffs until its entry | It leaves the target's old clock, which a source with clock 0 does not raise |
| Log the clock in groups whose clock is 0 too | Every cluster would store commit times and erasures |

## A copy from before the first window

Its clock is 0, so nothing on it shows that a cursor exists. But a reversion restarts every replica, so it precedes the leader's term, and so does every cursor that it has invalidated.
When keys get a clock, their buckets therefore record the start of that term as their `untracked_time`, and a window with a cursor up to that time rereads them. The reread also undoes the reverted changes.
A handoff passes the term's age on, since the target's term may be older than the reversion.

| Rejected | Why |
|---|---|
| Refuse a cursor that is above the group's clock, or return everything for it | Any other window advances the clock first, and hides the gap |
| Record the time at which the clock starts | A first window reaches its groups one after another, and its cursor is the earliest of their clocks. The first increment would repeat nearly everything |
| Record the start of the window that starts the clock | Another shard, or an earlier page, began before it, with the same result |
| The cursor also has the latest start that it has seen | A first window that is resumed across the reversion accepts the new start for keys that it had already passed |
| An empty window before each first one | It needs a margin for the groups' clock skew, which a fast restart defeats |
| An entry in the bucket's list of erasures | A resumed first window reports all of them, so each page would be read twice. It also costs two keys per bucket |
| Report the range as lost | An election alone would then report a loss, and a chain would keep records that were erased after the reversion |

A cluster without windows logs and stores nothing more, apart from one varint in each handoff decision, and has 8 more bytes of memory per bucket.
The price is a repetition: a group that elects a leader after a first window has begun, and before the window reaches it, is read again by the next one.

**Nearly missed:** A follower may name a committed clock that it has not applied. If that is the first one, it has no `untracked_time` yet, so it now refuses a window that has a cursor.

**Limits:** Both fixes need wall clocks that have passed the lost clock. If the copy has a clock, no window undoes the reverted changes themselves. A first window that is resumed across a reversion is corrected only by the next.

**Elsewhere:** etcd's revision also goes back with a restored snapshot, so its restore has an option that raises it ([the change](https://github.com/etcd-io/etcd/pull/16029); only an excerpt was read).

**Tests:** `RevertedWindowTest`, `ChangeWindowTest.FirstWriteOfATermIsAboveTheCursorOfALostLog`, `test_increment_after_all_disks_were_reverted_has_the_new_records`, `test_increment_after_a_reversion_to_before_the_first_window`,
and `spec/reverted_windows.pml`, with 614,000 states and six mutants.

**Since 0.8.0,** such a range is [reported as lost](reverted-disks-drop-backed-up-records.md), also if the copy has a clock.
