# Handoff

## Problem

Groups are long-lived and hold many buckets, so a move is a transaction between two Raft logs. Under
`scatter` with 32 KiB buckets, six nodes make 100-150 a second. A move must never leave a key with
two owners or none, and should hold writes for under 20 ms.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where staged records live | In the target's own store. An offer never overlaps anything stored, so activation only adds bucket entries. | A separate staging store needs its own checkpoint, snapshot and memory budget, and a copy at activation. |
| The delta | The applied mutations in their log encoding, replayed in order. Range erasures need no special case. | A set of dirty keys must be read back, perhaps from disk, while writes are held. |
| A new source leader | Aborts an undecided attempt, so the delta can stay in the leader's memory. | Resuming needs the delta on every replica and in checkpoints, to save one bucket's transfer per election. |
| Small buckets | The same seven entries as large ones. | Freezing at Begin saves two entries, but holds writes before the target has shown that it is alive and willing. |
| Stale offers | Per source: a low-water mark and the set of attempts seen above it. | One highest attempt number per source refuses a concurrent offer that a later one overtook. |
| Held writes | Always appended. Apply reports single mutations as held, and the leader proposes those again. | Parking whole requests before the log delays unrelated keys, and starves a wide batch when some range is always frozen. |
| Waiting for all six replicas before Freeze | No. | See the last section. |

The low-water mark is per target. A single one per source would stick at an attempt addressed to a
dead group, and every other target's set would then grow without bound.

## What failed

- A target whose flushes lagged refused a chunk as `overloaded`, which aborted the handoff. A large
  handoff causes that lag itself; the first multi-chunk test showed it. The source now retries.
- In the full-disk test, erasing 99% of a group freed nothing. After a restart the store
  overestimated the live remainder, and would not compact without that much free space. Compactions
  that free space now run regardless.
- The first Spin model had no initial owner, so its mutants "failed" in state 1: a mutant means
  nothing unless the model passes. The corrected model did not finish in a minute. Resetting
  dead variables gave 11.4 million states, and fixing when the retried mutation first executes gave
  2.8 million (16 s).

## Measurements

`bench/handoff.py`: six local nodes, `scatter`, 32 KiB buckets, unbatched inserts. The 32 cores were
shared with other work (load average 55-95), and scheduling delays dominate every time below.

| Writers, inserts/s | Handoffs/s | Freeze: mean, share within 20 ms | Held writes: mean, share within 20 ms |
|---|---|---|---|
| 200, 12,000 | 145 | 4.0 ms, 98% | 4.4 ms, 94% |
| 2,000, 8,000: four runs | 102-107 | 7-25 ms, 98-52% | 4-22 ms, 100-61% |
| The same: two runs that collapsed, before [shedding by delay](write-admission.md) | 76-86 | 230-414 ms, 3-4% | 136-234 ms, 4-12% |

A p99 under 20 ms is therefore not shown. A freeze lasts two commits and one round trip; in the first
row its mean is 2.2 times the median insert latency.

## Moving a busy 16 MiB tail

With 32 MiB buckets and 50,000 records/s on one route, 16 of 21 held writes had exceeded 20 ms. On
reserved cores the same code held 1 of 18 and 2 of 21 that long, so most of that was the starved machine.
The wrong guess was that the freeze was the problem at all: it took 10 ms, yet inserts stalled for 150.

A profile showed the new leader's event loop busy for a quarter of a second after the move. Received
blocks had no filter until the next flush, and records arrive up to 2 s late, so every insert searched
one of them. The target now writes such blocks at once if the range is taking writes. In the same
commit, catch-up rounds continue while the delta shrinks, down to 16 KiB instead of 128.

| 12 nodes, `scatter`, one local run each | Before | After |
|---|---|---|
| Blocks decoded for look-ups | 4,672 | 671 |
| Longest uninterrupted work of an event loop | 55 ms | 10 ms |
| Mean freeze; mean hold | 10; 6.9 ms | 6.8; 3.7 ms |
| p99 of all scans; of those that met a split or move | 50; 85 ms | 9.8; 29 ms |
| Insert p99 | 51 ms | 19 ms |

The second build also had three unrelated storage and deduplication changes.

With one core per node, scans that met a move still took 39 to 157 ms, and we blamed that flush. A trace with
timestamps on every probe, and a profile of the 50 ms after the decision, showed otherwise:

| Where a scan waited | Cause | Change |
|---|---|---|
| 20 ms on all three new replicas of the tail | Page faults: 50 of the samples on their event loops were in the kernel's `post_alloc_hook`, and no other function had over 2. An idle node has no memory ready for 10 MB/s, and a fresh page costs 3 to 20 µs on this VM | Under `scatter` too, a tail of over 2,000 writes/s stays for five minutes, and its cold half moves |
| 2 to 4 ms per chunk on the source, several times in a row | Reading, verifying and copying 512 KiB, while its followers' barriers wait for it | Chunks of 128 KiB, unless the delta is piling up |

The first change makes the stall 30 times rarer but no shorter. Touching memory ahead of a move would shorten it, and
was not built. [scale-runs.md](scale-runs.md) has the result of both changes together.

## Recovery from a single replica

See [forced-recovery-ownership.md](forced-recovery-ownership.md).
