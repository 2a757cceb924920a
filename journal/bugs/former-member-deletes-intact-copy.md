# former-member-deletes-intact-copy: a returning former member deleted the only intact copy of a block (partly fixed)

**Found by:** an independent model-run test of forced recovery, by reading the code; a simulated test confirmed it.

**Symptom:** A member is replaced while it is down. Two current members are then lost, and the third has a damaged segment. The former member restarted and deleted
its replica. After the forced recovery, the records of the damaged block were unreadable, and no other copy existed.

**Cause:** A committed exclusion from any one replica, even a damaged one without a quorum, made a replica delete itself.

**Invariant:** A removed replica's files are deleted only while two voters report no damage and have committed at least as much as it has logged.
One voter is not enough, because its damage may be undetected. A second has its own files, or verified those that it fetched.

**Fix:** `RemovalTracker` applies that rule. Until then the replica runs exactly like one that has not heard of its removal, so no new state needs a model.
It can start a forced recovery, and a damaged voter tries it as a repair source. The snapshot must lie on that voter's own log, which then supplies the later
entries. If voters on two hosts answer and the damage stays for 30 s, the replica stops, since it would misdirect requests and block `node remove`, and its files are retained.

**Failed attempt:** At first a kept replica whose history the recovery had discarded could not rejoin: it asked only the members in that history for a snapshot.
It now fetches from the leader that contradicts it, and retains its own files, which may be newer.

The timeout at first counted voters and not hosts. A former member then stopped beside two voters in one process, and no recovery could use it after that host was lost.

**Second fix:** The voter rebuilds the block from its file's [parity](../segment-parity.md), and needs no other copy.

**Open:** For damage beyond the parity, once the voter has checkpointed past the former member's log, no repair is possible: nobody knows which records of the block have changed since, and
serving the older ones would be a wrong answer. Reads of that block fail, and `rpstore salvage` reads the older copy. The block's checksum cannot prove an older copy
current either: replicas flush and compact independently, so their blocks differ, and a stored record names no log index.

**Why no fix is possible:** Let a client overwrite the block's keys with random values of the same lengths after the former member has left, and let the damage destroy more than the parity covers. The logs are compacted, and the other two disks are lost.
The table's index has only the block's bounds, count and sizes. The only other bytes that depend on those values are the parity, the page checksums and the trailer, 1.7% of the file. If the destroyed values are larger than that,
two histories with different values leave the same bytes on every disk, and any answer is wrong in one of them. Where nothing has changed, a repair could encode the older records again and compare the page checksums.
That helps only if the replica had merged all of the block's range into that one block, and it yields the records that the runbook's `restore --fallback` yields today. It was not built.

**Peers:** CockroachDB stops a node that finds a damaged table; repairing single replicas is its open issue 67568. TiKV's remedy for a range whose replicas are damaged is Online Unsafe
Recovery, which its manual calls lossy.

**Cost:** A removed replica is deleted one or two ticks later. While its group has fewer than two running voters, it stays, and its node is not ready and cannot be removed.
Retained files stay until an operator deletes them. Probes have two more fields.

**Tests:** `IntactCopyTest`, whose `RepairsDamageBeyondTheParityOfASurvivorThatHasCheckpointedSince` is the expected failure, `DamagedSnapshotTest.FormerMemberKeepsItsReplicaUntilTwoVotersAnswer`,
`DamagedSnapshotTest.SuccessorThatARecoveryMissedRejoinsAndRetainsItsFiles`.
