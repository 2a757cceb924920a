# drained-host-stops-cluster-with-zone: With three active and three drained hosts, the loss of one zone stopped the cluster

**Found by** a model-run test of the fix, before its release.

**Symptom.** Four of six hosts ran, no node had a lease, and `status` had not warned.

**Cause.** [The fix for a dead pair](drained-host-lets-dead-nodes-serve.md) counted exactly one drained host, so the others could not grant. The warning looked only at hosts in groups.

**Fix.** Every running drained host can grant. With at most three zones, `status` also checks each against the hosts that the nodes count.

**Cost.** With one drained host, its zone has two of four hosts, and `status` warns until that host is stopped or removed.

**Test.** `DrainedZonesTest`.
