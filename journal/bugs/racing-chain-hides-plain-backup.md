# racing-chain-hides-plain-backup: A killed run made a concurrent plain backup unrestorable (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** A plain and an incremental backup began together in a new directory, and the second was killed. The first exited with 0, but `restore` found no complete point.

**Cause:** A run ignored `backup.lock`, and its mere marker hid the parts at the root.

**Fix:** A chain's first run writes its marker, tests the lock and lists the root; a plain backup lists the markers under the lock. So one of them gives way: the run fails, or the plain backup becomes a full run.
Until a run has finished, the root's parts are the backup, also in directories that 0.7.0 has left so.

**Rejected:** holding the lock while the marker is written. Sixteen shards on a slow file system would exceed its wait of 2 s.

**Tests:** `test_chain_does_not_begin_during_a_plain_backup`, `MarkerDoesNotHideAPlainBackup`.
