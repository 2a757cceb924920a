# returning-node-counts-drained-hosts: A node that had missed the drain of its peers never got a lease again

**Found by** a model-run test of the fix, before its release.

**Symptom.** It counted three old hosts, of which two were drained and stopped. `status` was critical.

**Cause.** [Drained hosts stayed counted](drained-host-lets-dead-nodes-serve.md) whenever fewer than four hosts were active, and only a renewal could drop them.

**Fix.** They stay only beside exactly three active hosts. A node that counts fewer has missed the hosts that took over, and releases the drained ones as in 0.7.0.

**Test.** `AgedClusterTest.NodeThatMissedTheDrainOfItsPeersGetsALease`.
