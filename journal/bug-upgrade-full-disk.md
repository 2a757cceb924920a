# upgrade-full-disk: the first start after an upgrade from 0.4.0 fails on a full disk

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** Nodes that had still served reads exited with `disk_full: cannot write .../inventory.tmp`. Nothing was lost.

**Cause:** The migration must write `inventory` and `identity`, and any failure ends the start.

**Open.** Intended fix: reuse space that the node already holds, such as a free WAL file. Serving without the migration is no fix, since
0.4.0 could then open newer files.

**Test:** `UnreadableFileTest.FirstStartAfterAnUpgradeSucceedsOnAFullDisk` is the expected failure.
