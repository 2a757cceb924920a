# safe-stop-ends-leases: A stop that `safe-to-stop` approved ended the leases of the remaining nodes for good (fixed)

**Found by** an independent model-run test of the [membership lease](../membership-lease.md) on real processes.

**Symptom.** Three of five hosts were switched off one at a time, each after `safe-to-stop`. Every group had a quorum, but 30 s later both refused all requests.
Replacing three hosts in turn left two of the new ones without a lease, and so did replacing the disks of four.

**Cause.** `safe-to-stop` counted the hosts that are in a group. A node counts a lost host until its first renewal after the rebuild, up to 5 s later. A script stops
the next host sooner. The node then reaches two of four hosts, cannot renew, and so never drops the lost one.

**Fix.** In a cluster that needs a majority, each node reports the hosts that it counts. `safe-to-stop` waits until every holder can renew without the named nodes.

**Limit.** A second failure in those 5 s, or a stop without `safe-to-stop`, is the same as two at once. The nodes serve again after `node remove --dead`.

**Test.** `SafeToStopLeaseTest.StopDirectlyAfterARebuildLeavesTheLeasesRenewable`.
