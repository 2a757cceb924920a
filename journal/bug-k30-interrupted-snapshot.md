# k30-interrupted-snapshot: a cleanly stopped node of 0.4.0 did not start after an upgrade if it was receiving a replica (partly fixed)

**Found by:** known from the design; shown by an independent model-run test of the known bugs and leads.

**Symptom:** The node exited with `checkpoint is missing`, and each start named one more group.

**Cause:** Without an inventory, an unfinished first snapshot looked like a checkpoint that was moved away.

**Fix:** If the witness is of this boot, and neither it nor the log names the group, the node starts. Otherwise it still refuses, since the files may
be a replica; the message names `rebuild-inventory`, which confirms all groups at once.

**Test:** `UnreadableFileTest.UpgradeAcceptsAnInterruptedFirstSnapshotWhileTheWitnessIsValid`. After a reboot the directory equals one whose checkpoint was moved
away, so the refusal remains; `InterruptedFirstSnapshotIsAccepted` is its expected failure. It also remains on a new node that was receiving its very first
replicas, since only a verified replica shows that the witness is of this boot.
