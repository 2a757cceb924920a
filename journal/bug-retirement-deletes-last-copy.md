# retirement-deletes-last-copy: A returning node deletes the last copy of a range whose former group has retired (open)

**Found by** an independent model-run test of forced recovery.

**Symptom.** One node is down while some of its groups hand off their buckets and retire. The new owners then lose all replicas, and step 4 of the runbook asks for the
silent node. A second after its start, it deletes its replicas of the retired groups, and `repair` creates empty buckets. 17 to 37 of about 100 sampled keys on its disk were lost.

**Cause.** `DeleteRetiredReplicas` acts on the gossiped retirement alone, although this replica has not applied the handoffs. `FindStoredCopy` skips retired groups too.

**Scope.** All three replicas of the current owner are lost, and the ranges are listed. The deleted copy is that of a source which missed its handoffs, and a member that had
applied them would have deleted it too.

**Why it stays open.** No fix was tried. To recover from that copy, a retired group would have to run again, although retirement is permanent in gossip and lets the other
members drop their tombstones.

**Test.** `LostGroupTest.ReturningReplicaOfARetiredGroupKeepsTheLastCopy` is the expected failure.
