# backup-resumes-other-cluster: `backup` continued the incomplete backup of another cluster

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** The mixture of two clusters' records was reported as complete.

**Cause:** A part did not record its cluster.

**Fix:** Each part has the cluster id, which the command `ping` now returns, and a resume needs the same id. Complete backups without one
stay readable. Cost: an incomplete backup by an earlier release cannot be resumed, since its cluster is unknown.

**Test:** `test_backup_of_another_cluster_is_not_resumed`.
