# retirement-deletes-last-copy: A returning node deleted the last copy of a range whose former group has retired (fixed)

**Found by** an independent model-run test of forced recovery.

**Symptom.** One node is down while some of its groups hand off their buckets and retire. The new owners then lose all replicas, and step 4 of the runbook asks for the
silent node. A second after its start, it deletes its replicas of the retired groups, and `repair` creates empty buckets. 17 to 37 of about 100 sampled keys on its disk were lost.

**Cause.** `DeleteRetiredReplicas` acts on the gossiped retirement alone, although this replica has not applied the handoffs. `FindStoredCopy` skips retired groups too.

**Scope.** All three replicas of the current owner are lost, and the ranges are listed. The deleted copy is that of a source which missed its handoffs, and a member that had
applied them would have deleted it too.

**Invariant.** A retired replica that may store records loses its files only after a survey has found an available owner for every key, and none that `repair` has created.

**Fix.** The replica becomes a tombstone as before, but retains its files like a [former member](former-member-deletes-intact-copy.md). `RetiredStateCollector` frees them.
`repair` registers with every node before any change, which exempts that node's files. So does the removal of a dead node, since a forced recovery may give the keys an owner with an older copy. A retained checkpoint, also a former member's, now includes the log:
the tombstone releases the WAL, which had the only copy of recent records.

The files also stay while any replica is damaged. That check first missed replicas whose state was closed, which a test written for a surviving mutant showed.

**Rejected.**

- Keeping the replica running, so that `repair` refuses. It misdirects requests for its other ranges, and the only way past the refusal is to discard the whole node.
- Postponing retirement while a node is down. Groups are surplus because nodes are down, and a surplus group is not rebuilt on a full node, so it would keep two replicas.

**Recovery.** In 0.6.0 no command read those files, since the retired group would have had to run again. They are now a [retained copy](../retained-copies.md), which `repair` lists
and `rpstore salvage` reads without any group. It has the range as of that node's stop; later writes were only on the three lost replicas.

**Cost.** Such files are freed up to 5 s later, and not during an outage. After a restart of the node or a `repair` in that time, and in a cluster with a dead node, an operator must delete them with `rpstore copies delete`.
The exemption covers replicas that have not heard of their retirement yet, and lasts until a restart, so a much later retirement that a replica misses can leave files too.

**Tests.** `RetiredStateTest`, whose `IsRecoveredByTheRunbook` restores the record from the copy.
