# new-threads-join-other-cluster: new event loops joined another cluster at outdated `--join` addresses

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** One process held replicas of two clusters.

**Cause:** A new loop has an empty directory, and took the cluster of the first seed that answered.

**Fix:** It starts with the cluster id of the first loop. A process whose loops have saved different ids refuses to start.

**Test:** `test_new_event_loops_join_the_cluster_of_their_process`.
