# readyz-without-replica: `/readyz` succeeded while the node was still fetching a replica

**Found by** an independent model-run test of rolling restarts.

**Symptom.** A node restarted with a damaged checkpoint and reported ready. The next node was stopped, and writes to that group stalled.

**Cause.** Readiness covered only running replicas. One with a damaged checkpoint does not run until its snapshot is installed.

**Fix.** A group that the node holds without a running replica counts in `replicas` and `replicas_unverified`, if gossip lists the node as its
voter. That condition keeps the remains of a group that has moved on from blocking readiness forever.

**Test.** `SnapshotCatchUpTest.NodeWithADamagedCheckpointIsReadyOnlyOnceItHasTheReplica`.
