# changes-miss-after-recovery-or-revert: A follower silently diverged after three kinds of loss (narrowed)

**Found by:** a model-run audit of 0.7.0.

| Case | Cause | Fix | Test |
|---|---|---|---|
| All disks of a group were reverted | Nothing recorded the skipped times | [Clock gaps](reverted-disks-drop-backed-up-records.md) | `RevertedWindowTest` |
| `repair` deleted a second owner's copy | Only the deleting group logged anything | The remaining owner logs a loss before the deletion, which needs that, and again after it | `RepairDeletesTheCopyWithTheLowerEpoch` |
| A forced recovery lost the replicas with the fastest clock | The loss and all later writes had times below the cursor | A replica whose current clock is below the cursor reports its range as `lost`, and the client then lowers the cursor | `ReportsALossOfReplicasWhoseClockWasAhead` |

**Remainder:** In the last case, a window must run before real time has passed the cursor. A later one misses the loss and the writes before that time. It takes two wrong clocks in the lost group, and a selection within such groups; `FirstWindowAfterRealTimeHasPassedTheLostClock` is the expected failure.
Raising the group's clock to the cursor would not help a late window either, and would let a reader move it. A first window that is resumed across a reversion is corrected only by the next.
