# pending-migration-blocks-reboot: a node that was upgraded on a full disk refused to start after a reboot

**Found by:** an independent model-run test of the [fix for upgrades on full disks](upgrade-full-disk.md). No release has it.

**Symptom:** After another node had joined, the start ended with `checkpoint may be missing`.

**Cause:** The node had begun to create a replica, and could write its directory but not its checkpoint. Without an inventory, that looks like a lost file.

**Fix:** It neither founds nor joins a group until the migration is complete. The other checks of a first start still apply to each restart until then, and
can ask for `rebuild-inventory` after a reboot.

**Test:** `UnreadableFileTest.NodeWhoseMigrationIsPendingCreatesNoGroupDirectory`.
