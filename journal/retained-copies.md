# Retained copies and offline salvage

**Problem.** Several known bugs ended with acknowledged writes that no command could read: a forced recovery truncated the log of a replica that it had missed,
a dead node was told to empty its directory, and a jump of the retention cutoff was final. Where 0.6.0 did keep files (`retained-state-<id>`), nothing listed or read them, and purging
a tombstone deleted them. No rule can prevent these cases, since [the survivor cannot tell](bugs/recovery-misses-unknown-node.md) them from the ordinary one. So the aim became that such a write is late, not lost.

**Decision.** A replica hard-links its checkpoint's files into `retained/`, with its log, before anything discards records. `rpstore salvage` runs the real state machine over a copy
without a cluster, and writes a backup. The directory is outside `groups/`, so 0.6.0 ignores it and a purge cannot reach it.

## When to retain

| Option | Result |
|---|---|
| At the first message of a higher generation, as first designed | Not built. Every survivor of every recovery would pin a copy, and a vote would wait for a disk write |
| When Raft reports a divergence, as in 0.6.0 | Misses a restarted replica, which does not know that its entries are committed, and a removed one, since a position of a later generation is higher than any of its own |
| Before each of the three steps that discard entries of an earlier generation: a conflicting append, a snapshot that the log does not contain, and a removal | Chosen. A follower whose log is a prefix of the nominee's retains nothing |

The conflicting append is dropped until the copy is durable, and the leader repeats it. The copy before a cutoff jump needs no waiting: it is queued ahead of the next checkpoint,
and until that checkpoint a restart replays the jump and copies again. A jump is a step above the rate limit, so a checked period that expires nothing retains nothing.

## Reading damaged files

| Option | Result |
|---|---|
| Read through the store, and bisect the key space at an error | Rejected by reasoning: a failed index read names no bound, and an interval has no smallest half |
| Skip the damaged intervals of all runs | Loses the recent writes in the log, which are the reason to salvage |
| Verify each block first, and remove a damaged block's interval from its run and all older ones | Chosen. The store then opens without damage, and newer records stay. Keeping the older runs could return an overwritten or erased value |

The work directory has symbolic links, not hard links: those fail across file systems and on a read-only mount.

In one run on a shared 32-core machine, salvaging a killed node with 3,000,000 parcel records in six groups (462 MB with its WAL) took 5.9 s and 0.77 GB of memory, and returned that many records.

## Wrong guesses

- The first layout took a copy without its description file for an unfinished one, and removed it at the next start. A file that an operator had moved would have cost the copy. It is now written and deleted under a temporary name.
- A returning node's retired replica was freed once every key had an owner. That owner may be the result of a recovery that missed the replica, so the copy now stays if any node was declared dead. [Its own members](bugs/recovery-drops-last-copy.md) were not enough.
- The first run of the runbook on real processes listed 12 copies for one stored key, most of empty groups. A replica that is known to store no range now retains nothing.
- That run also stalled: the missed node brought a group that the survivor had never known, and which needed its own recovery. `status` says so, and the runbook now does.

## What remains

- Reads lack the missed writes until the merge, which is an operator's step.
- A merge has a base only within one group. A range that changed groups on the side that was missed is restored without one, so erased keys can return, and its puts and erasures are not merged.
- A learner that a recovery overtakes by snapshot retains a copy although it may have nothing new.

MongoDB likewise saves what a rollback removes, in files that an administrator applies manually ("Rollbacks During Replica Set Failover" in its manual).

**Tests.** `spec/retained_copies.pml`, `DiscardedRangeTest`, `UnknownMembersTest`, `OpenHandoffSalvageTest`, `ReplayTest` (seeded, against a model, also with damage), `RetainedCopyTest`, `MissedSuccessorTest`, `NamedNodeTest`, `CutoffCopyTest`, `RetiredStateTest`, and `tests/cluster/test_salvage.py` on real processes.
