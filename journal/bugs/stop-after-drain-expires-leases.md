# stop-after-drain-expires-leases: Stopping two drained nodes of a cluster of three left active ones without leases

**Found by** a model-run test of the fix, before its release.

**Symptom.** Two machines were replaced in quick succession, and stopped when the second drain returned. In 4 of 7 runs, an active node had no lease from then on.

**Cause.** It did not count the second new host yet, and kept both drained ones to stay at four hosts.

**Fix.** A node that counts fewer than three active hosts [releases the drained ones](returning-node-counts-drained-hosts.md).

**Test.** `AgedClusterTest.NodeThatMissedTheDrainOfItsPeersGetsALease`.
