# k30-interrupted-snapshot: a cleanly stopped node of 0.4.0 did not start after an upgrade if it was receiving a replica (partly fixed)

**Found by:** known from the design; shown by an independent model-run test of suspected bugs.

**Symptom:** The node exited with `checkpoint is missing`, and each start named one more group.

**Cause:** Without an inventory, an unfinished first snapshot looked like a checkpoint that was moved away.

**Fix:** The node starts if the witness lists a verified replica and neither it nor the log names the group. It also starts, even after a reboot, if its log has
never had a record: it has then never voted or stored an entry. Otherwise it refuses, and names `rebuild-inventory`, which confirms all groups at once.

**Remainder:** A node that has had replicas, and has rebooted or has no verified one. Its directory equals one whose checkpoint was moved away.

**Rejected:** Starting without that group and retaining its files. If the checkpoint was moved away on two nodes, both fetch the third, older replica, and their new
checkpoints and log records then keep the moved ones from being put back. If it was moved away on all three, `repair` recreates the range empty. The refusal
loses nothing.

**Tests:** `UnreadableFileTest.UpgradeAcceptsAnInterruptedFirstSnapshotWhileTheWitnessIsValid` and
`UpgradeAfterRebootTest.InterruptedSnapshotOfANodeThatNeverHadAReplicaIsAccepted`. `InterruptedFirstSnapshotIsAccepted` is the expected failure.
