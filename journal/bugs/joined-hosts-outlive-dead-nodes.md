# joined-hosts-outlive-dead-nodes: Hosts that joined a cut-off pair took its replicas, and served them after the forced recovery (fixed)

**Found by** an independent model-run test of the [membership lease](../membership-lease.md) on real processes.

**Symptom.** Two of five hosts were cut off, and six new hosts joined them. The others declared the pair dead and recovered its range. The pair's leases expired,
but its side still answered with the old value. In the simulator, three new hosts beside two of four also acknowledged a write.

**Cause.** A new host counts every host in a group, the other new ones included, so the pair's grants gave it a majority for good. Only a node without a lease refused to move
a replica, and the pair had 30 s left. Balancing moved the first replica after 4 s, and an expired leader hands its leadership to a member with a lease.

**Fix.** A replica or a range moves only to hosts that the leader knew before it asked for a renewal that succeeded. The pair completes none after the cut.
A new host starts a renewal early, so it waits about a second in a healthy cluster.

| Other idea | Objection |
|---|---|
| Grant only while holding a lease | No node has one after a full restart, and enough new hosts grant each other's |
| Move only to counted hosts | A host counts once it is in a group, so one that founds none would never get a replica |

A host that joins before the pair's last renewal is one more host on its side, which the [precondition](../../docs/guide/forced-recovery.md#precondition) counts with the dead.

**Test.** `JoiningHostsTest.HostsThatJoinADeadPairBeforeItsLeasesExpireGetNoRecords`.
