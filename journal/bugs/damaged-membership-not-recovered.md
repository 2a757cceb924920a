# damaged-membership-not-recovered: a node without `--join` did not recover a damaged `membership` file

**Found by:** an independent model-run test of disks and power loss.

**Symptom:** It counted as uninitialized and refused its peers, although its replicas worked with them.

**Cause:** The file had the only copy of the cluster id, and a node without one trusts only its seeds.

**Fix:** It also probes and trusts the members of its own groups, which it knows by their random ids. A node with neither a replica nor a seed still needs `--join`.

**Test:** `InitTest.NodeWithoutSeedsRecoversADamagedViewFromItsReplicaPeers`.
