# Audit of 0.7.0

Independent model-run checks of the last changes before the release.

## Changes and backups

This checks the fixes of [reverted-group-hides-changes](bugs/reverted-group-hides-changes.md) and [joined-erasures-drop-lost-records](bugs/joined-erasures-drop-lost-records.md) at e0f25158, with 5 to 8 real nodes.
A writer recorded each acknowledged put, erasure and range erasure. With the writer paused, four followers (C++, a sharded command line, Python and HTTP) were compared with that record,
and so was each point of a chain of 1 to 3 shards, restored into a second cluster. After a loss or a reversion, a scan replaced the record.

| Fault | Runs | Result |
|---|---|---|
| Kill, pause, one old disk, an empty disk, `node remove --dead`, a restart of all nodes and a needless `repair`, during writes, windows and backups. One run had 1 KiB keys and merges | 2 | 80 copies and 20 points were exact |
| Two old disks | 2 | 20 copies and 5 points were exact |
| Elections before, during and after the first backup | 3 | 36 copies and 9 points were exact. The first increment repeated 0, 0 and 845 of about 9,700 records; the last had two restarts during the backup |
| `repair`, and a forced recovery from an outdated survivor, each followed by 1,500 erasures. One run had 1 KiB keys | 3 | 120 copies were exact. None of 30 points dropped a record that nobody had erased, and `restore` counted the kept ones exactly |
| Loss of a group in a range spread over four | 1 | The same, for 24 copies and 6 points |
| Reversion to copies from before the first window: of all nodes, with handoffs, merges, 1 KiB keys or a spread range; or of one group's nodes, followed by 77 handoffs | 6 | 88 copies and all points equalled the cluster |
| The same, between two shards' runs or before the resumption of a plain backup, and within a first window | 2 | The resumed window was wrong, as the bug's file says. The next window and point were exact |
| Reversion to copies with a clock, of all nodes or one group's | 3 | No follower missed a later change, nor did the two points that were checked for it |

An erased record returned only in the two cases that the manual names. Two findings concern the manual:

- **"About 30 erasures" was too high.** A bucket's list holds 2 KiB of bounds, and a loss in the last bucket takes half of that for the end key. There, restored records returned after 12 erasures of 40-byte keys, and after 2 of 1 KiB keys. The guides now say so.
- **After a reversion of all disks, the next point silently drops records that were backed up:** 65 to 761 in each of the six runs, and 21 in a run whose copies had a clock. With a clock, it also differed from the cluster in 25 to 302 live keys.
  `restore` prints no warning and `list-backups` no lost interval, so the check before deleting an old target does not show that it has their last copy.

**Changed tests:** they are at least as strict. The four cases for these bugs in `test_backup_chain_faults.py` fail on 8dc7ae1d, two of them already at the new warning, and pass now.
One no longer restores the point before the loss, which the runs above did.

**Not run:** S3, skewed clocks, partitions, slot merges, an upgrade from 0.6.0, a second owner's copy, and the contents of points taken during writes.
