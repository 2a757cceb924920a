# empty-nodes-cannot-be-removed: `node remove` never ended if half of the nodes had started empty

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The runbook needs that removal before the volumes return, but it stalled until its timeout.

**Cause.** The other nodes count the previous ids, so they had no lease, and a leader without one replaced no member.

**Fix.** In a group with a draining member, a leader needs no lease to move a replica to a host that it already counts. That rule only keeps replicas from hosts that have joined dead nodes. A draining leader also hands over to a member without a lease, and gets no leadership back.

**Failed attempt.** The first change alone left five groups. A draining leader cannot replace itself, and kept its role as the only member with a lease.

**Rejected.** Counting the grant of a new id at an old address would let empty nodes behind a partition renew the leases of dead ones.

**Cost.** If a draining member is the only one with a lease, its group no longer serves through it.

**Test.** `EmptyNodesTest`.
