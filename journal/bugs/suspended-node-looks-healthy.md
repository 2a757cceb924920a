# suspended-node-looks-healthy: a node that had stopped its replicas passed for healthy, and blocked later rebuilds

**Found by:** an independent model-run test of the fixes for damage and disks. The [fix for duplicate ids](k11-cloned-node-splits-group.md) had
caused it; no release has it.

**Symptom:** After the copy was gone and the original's replicas were replaced, `status` listed no problem. The groups of a node that was lost later
kept two replicas.

**Cause:** The node stayed up and eligible. With no membership it was every leader's first choice, and it dropped their messages.

**Fix:** It exits after 30 s, so it counts as down. Its status is 2, since automatic restarts would let both processes vote again until each next
detection.

**Test:** `test_copied_data_directory_is_named_in_the_log_and_in_status`.
