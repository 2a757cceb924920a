# upgrade-full-disk: the first start after an upgrade from 0.4.0 failed on a full disk

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** Nodes that had still served reads exited with `disk_full: cannot write .../inventory.tmp`. Nothing was lost.

**Cause:** The migration must write `inventory` and `identity`, and any failure ends the start.

**Fix:** Serving without the migration would let 0.4.0 open newer files. But only `identity` keeps it out, and that file of 28 bytes can be overwritten in
place, within one sector. The node writes version 3, "no inventory yet", and retries the migration every second. A restart meanwhile repeats the checks of a
first start. Reusing a free WAL file was rejected, since a small log has none.

On a copy-on-write file system the overwrite can fail too, and the node then starts with version 1. Such a disk stores no newer file either, and no inventory
is trusted before version 2.

**Cost:** One more version of `identity`. On a copy-on-write file system, 0.4.0 is kept out only from the retry that follows the return of space, up to a second
later. A downgrade is not supported in any case.

**Tests:** `UnreadableFileTest.FirstStartAfterAnUpgradeSucceedsOnAFullDisk` and `FirstStartAfterAnUpgradeSucceedsOnAFullCopyOnWriteDisk`.
