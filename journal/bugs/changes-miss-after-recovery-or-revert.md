# changes-miss-after-recovery-or-revert: A follower silently diverged after three kinds of loss (narrowed)

**Found by:** a model-run audit of 0.7.0.

| Case | Cause | Fix | Test |
|---|---|---|---|
| All disks of a group were reverted | Nothing recorded the skipped times | [Clock gaps](reverted-disks-drop-backed-up-records.md) | `RevertedWindowTest` |
| `repair` deleted a second owner's copy | Only the deleting group logged anything | The remaining owner logs a loss before the deletion, which needs that, and again after it | `RepairDeletesTheCopyWithTheLowerEpoch` |
| A forced recovery lost the replicas with the fastest clock | The loss and all later writes had times below the cursor | A replica whose current clock is below the cursor reports its range as `lost`, and the client then lowers the cursor | `ReportsALossOfReplicasWhoseClockWasAhead` |
| The same, and no window ran until real time had passed the cursor | The group's clock no longer showed it | A cursor that is over 20 s ahead of the reader's clock stores that clock. Once the reader's clock has reached the cursor, the next window asks for the removals since then | `LostFastClocksTest` |

Lowering the cursor itself to the reader's clock needs no new field, but a reader that is an hour behind would get an hour's records with every poll. Now it gets a removal twice, and only if it has paused for that hour. The cursor [keeps its format](skewed-cursor-refused-by-previous-release.md).

**Remainder:** The reader's clock is ahead too, which `LostFastClocksTest` has as an expected failure. No clock that took part in the earlier window was then right, and the cursor equals one that was taken after the loss. Only a cursor that lists each group's losses could tell, and it would grow with the cluster.
A first window that is resumed across a reversion is corrected only by the next.
