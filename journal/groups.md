# Long-lived groups instead of a Raft group per bucket

## Problem

RP\* assumes servers that never fail, so something must replicate each bucket. The common answer is
one Raft group per range, split together with the range. Here every route's last bucket splits every
few seconds, and the hard test case has 32 KiB buckets.

## Options

They were compared on paper, and only the last was built.

| Option | Cost at 600 nodes and 300,000 inserts/s |
|---|---|
| A Raft group per bucket | 32 KiB buckets create 3,700 groups a second. 8 TB in 32 MiB buckets puts over 1,200 replicas on a node, so a dead node causes 400 elections and as many stale entries in each client. Idle groups must hibernate, and then fail over late. Snapshots race with splits |
| One group per triple of nodes, fixed | No rebalancing without moving a whole node's data, and one source for a rebuild |
| **About two groups founded per node, each holding many buckets** | Six replicas, two leaders and twelve peers per node at any size. A split is one log entry. The price is the handoff protocol between groups |

## Snapshots are pulled, from any member

Raft's usual design has the leader push a snapshot into a running, possibly empty, replica. The first
Raft interface was written that way. Three cases did not fit:

- A replica loses its checkpoint while the other two have rebooted. An election now needs all three
  votes, so there is no leader to push.
- A replica with a damaged segment file has an intact log and vote. Resetting it to empty would make
  it unverified, and with one more member down the group would stop.
- An empty replica must not vote or answer a read barrier, which needs a special state everywhere.

A snapshot is committed state, so its source need not lead. A node now pulls one, writes it as its
checkpoint and starts a new replica object from that, exactly as after a restart. Founding, learners,
catching up and repair share this path, and there is no empty replica. Raft's own snapshot states
were deleted. The cost is that the replica is absent for one checkpoint write and one log sync.

A transfer can outlast the leader's log, which starts the next transfer, and so on. Pinning the log
meanwhile is unbounded: 10 GB at 64 MiB/s behind a tail of 20 MB/s is 3 GB. Segment files are
immutable, so the receiver instead asks for the newest checkpoint again and fetches only the files
that it lacks.

## The log stays in memory back to the checkpoint

A shorter tail would save up to 256 MiB per node. Keeping it means that the durable checkpoint is
always a usable snapshot, with no memtable flush on demand; that a damaged replica can still release
the shared log by rewriting its checkpoint with more entries; and that the last copy of a group can
be reopened if no peer can repair it.

## Tombstones

Without them, a leader that is paused while all three members are replaced wakes up, finds that its
two followers have no replica, gives each a snapshot and then has "all replicas", which is a quorum.
The group would exist twice. This was found on paper and is now a test.

## What the random tests found

The 37 directed tests passed at their first run. Random faults with continuous membership changes
then failed 2 of 9,600 seeds, both on liveness:

- A member was removed and added again at once. It still had the whole log, so it counted as caught
  up and was promoted in the same 50 ms in which it deleted itself. A learner must now store the
  entry that adds it. After a reboot of the other two it also could not rejoin, because neither knew
  that its removal had been committed, so a snapshot request now carries that position.
- With all three replicas damaged, a lagging one spent every fetch on a repair, which damaged sources
  refuse, and never on the catch-up that the group needed for a quorum.

After both fixes, 20,000 new seeds passed.

## `node remove --dead`

The design required `--accept-data-loss` "with an unverified survivor", and the obvious
implementation lets each survivor check itself. That is wrong: a fence spreads with every message, so
the verified survivor would fence the unverified one too and lose a write without consent. A survivor
therefore asks the other first. `spec/remove_dead.pml` finds this in a few dozen states. The correct
rule passes with two terms and two entries (2.4 million states); three of each did not finish in
100 s. The model also makes one assumption explicit: a disk rolled back between the check and the
survivors' first commit goes unnoticed. Two of three copies are then lost, so no rule could save the
write, but a stricter one could refuse to continue.
