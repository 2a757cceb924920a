# reverted-disks-drop-backed-up-records: After a reversion of all disks, an increment silently dropped records (narrowed)

**Found by:** a model-run audit of 0.7.0.

**Symptom:** All disks of a group returned to old copies. The next point lacked records that earlier ones had, or kept reverted changes, and nothing warned.

**Cause:** If the copy had no clock, [the reread](reverted-group-hides-changes.md) was reported as a hull of erasures. If it had one, nothing was reread.

**Fix:** A cursor from a lost log lies between the copy's clock and the restart. So each clock entry states the age of the leader's replica, and the buckets record the times between the old clock and that replica's start. A window whose cursor lies in such a gap reports them as `lost`.
An ordinary restart leaves a gap too, but no cursor in it. Gaps follow splits, merges and handoffs.

| Rejected | Why |
|---|---|
| End the gap at the start of the term, as before | A follower's window nearly always spans an election, and would then report a loss |
| A loss in the bucket's list of erasures | It costs two keys per bucket and restart, and a full list would join two gaps over the cursors between them |
| One gap per bucket | A second restart before the next window would replace it, or be joined with it |
| Join the two closest of all gaps, once there are nine | The first version. In 14 rounds of a backup and a restart of all four nodes, three of the last five points had lost intervals. Now only the older half is joined |
| Compare the window's highest clock too | After an ordinary power loss, another group's clock is always a little above this one's |

**Cost:** 24 bytes of memory per bucket, and 16 more for each of up to eight gaps. If a replica starts during a window and leads before the window reaches it, the next window rereads its group as `lost`.

**Remainder:** A copy can have a clock at or above the cursor, if it was taken during the last window, or another group's clock is that far behind. The writes between the copy and that window's read then stay in the chain as ordinary records, and a later hull can drop them.
The group then has exactly the state of one that lost power at the time of the copy and nothing else, and the cursor is the same in both runs. Only a cursor with the log position of every group could tell them apart. That is kilobytes for 600 machines, in every URL, and a handoff would have to translate it. It was not built.

**Tests:** `spec/reverted_windows.pml`, `RevertedWindowTest`, `ClockGapsTest`, `test_chain_keeps_the_writes_that_a_reversion_lost`. `CursorBelowTheClockOfTheCopy` is the expected failure.
