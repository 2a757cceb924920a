# restart-recounts-lost-hosts: A restart counted rebuilt hosts for the lease again, so a safe rolling restart stopped the cluster

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Six hosts had lost three in turn. Each survivor that restarted had no lease from then on, and `safe-to-stop` approved all three.

**Cause.** A restarted replica publishes the route of its checkpoint, and the first round added that route's hosts. The larger set could never renew, so it never shrank. `safe-to-stop` saw no risk once no remaining node had a lease.

**Fix.** A round adds only active hosts that are not suspected, and suspicions are in the saved view. `safe-to-stop` also needs a remaining replica with a lease in each group. See [the counted hosts](../counted-hosts.md).

**Not changed.** For a moment after a restart, `status` can still see such a route.

**Tests.** `GradualLossTest`, `StopPlanTest.GroupKeepsAReplicaWithALease`, `spec/counted_hosts.pml`.
