# Write batches on a saturated I/O thread

## Problem

Single mutations passed through a [bounded queue](write-rule-ablation.md#a-saturated-io-thread), but `WriteAsync` posted each batch directly. A batched overload
had once shown a call of 2.7 s with a timeout of 2 s, which might have been the load generator's own delay. It was not.

`client_benchmark --benchmark_filter=Saturated`: 104 clients on one I/O thread for 8 s, a timeout of 2 s, three local nodes. The 32-core machine
had a load average of 27 to 120, so only large differences mean anything. Each cell has the longest call in s, and millions of stored records.

| Design | 1,000,000 records/s in batches of 100 | 2,000,000 | 1,000,000 in batches of 4 | 2,000,000 |
|---|---|---|---|---|
| Posted directly | 6.3; 0.40 | 13.3; 0.19 | 24.2; 0.004 | 38.2; 0.001 |
| Through the queue, 4,096 mutations per iteration | 4.3; 1.43 | 4.5; 0.92 | 2.7; 1.03 | 3.4; 0.53 |
| Also refusing calls that have become overdue in the queue (removed) | 4.8; 1.32 | 5.4; 0.88 | 2.8; 0.66 | |
| **Through the queue, and at most 262,144 pending mutations per thread** | 1.76; 2.16 | 1.88; 1.58 | 2.2; 0.84 | 2.5; 0.79 |

The first and last designs, alternating on the first load: 4.6, 4.8 and 7.5 s against 1.85, 1.98 and 1.84 s; 0.26 to 0.64 against 1.2 to 2.0 million records;
over 1,000 MiB against 106.

**Wrong guess:** that calls were late because they waited in the queue. The thread started batches as fast as they came, since each client may have 64 MiB
pending. About 1.6 s later all of them expired, which frees three strings per record, mostly into the caller's `malloc` arena. Single
iterations then took up to 1.5 s. A bound on what is pending also bounds what can expire, and a refused batch is freed by its caller.

A batch counts as at most 4,096 mutations, so that one huge `Write` does not make the other clients of its thread refuse theirs. The price of the bound is that
clients that share a thread can now exhaust it for each other.

## Many small calls

Single inserts and batches of 4 were still up to 1.7 s late. **Wrong guess:** that other processes starved the thread. The benchmark now reports how long the
thread waited for a CPU (`io_starved_s`). A batch of 4 took 2.8 s in a run in which that was 1.0 s of 8, and 3.3 s at 0.05 s with the nodes paused.

A trace of the iterations showed the cause. Each started 4,096 calls but read only 32 sockets, so 200,000 calls were in progress after 1.3 s. Over 100,000 then
expired within two iterations, one of which took 0.75 to 1.4 s. The 240,000 to 460,000 refusals that had accumulated meanwhile took another 0.5 s.

Longest call in s, with a timeout of 2 s, at load averages of 35 to 65. *Paused* stops all nodes after a second, so that every started call expires.

| Design | 320,000 single inserts/s | 640,000 | 320,000, paused | 500,000 batches of 4 a second | Objection |
|---|---|---|---|---|---|
| The bound alone | 3.0 to 3.9 | 3.3 to 4.3 | 3.9 | 2.3, 2.8 | |
| Refusals that allocate nothing | 3.0 | 3.4 | | 2.4 | Not enough |
| Started calls count towards the queue's delay | 2.6 | 3.0 | | 3.3 | Not enough |
| A quarter of the bound | 2.4 | 2.4 | | 1.7 | Also limits large batches |
| A call counts as 3 more mutations | 2.3 | 2.6 | | | Not enough |
| The same, also within an iteration | 1.0, 1.2 | 1.5, 1.7 | 2.1 | 1.8 | Smaller requests: it refused 11% to 31% of 80,000 inserts/s against up to 4%, though with less CPU |
| A call counts as 7 more mutations | 1.9 | 1.9 | 2.1 | | Refuses any burst or failover backlog of over 32,768 calls |
| From 16,384 started calls, pause 10 µs per started mutation | 1.4 | 1.3 | 2.5 | 2.1 | Assumes a CPU speed |
| **From 16,384, pause for seven times as long as the starts took** | 1.0 to 1.2 | 1.5 | 2.1 to 2.3 | 2.2 to 2.5 | |
| The factor grows with the started calls | 1.2, 1.3 | | 2.1, 2.3 | 2.2, 2.5 | No gain |

The last two rows include the second. Of that, only the short error message was kept, which [helps refused batches](bulk-loaders.md#goodput). The chosen rule lowers no limit:
a thread that starts calls for under an eighth of its time is not slowed, however many wait for a failover.

Three alternating runs of the final code, at load averages of 75 to 130, where the thread waited for a CPU for up to three quarters of a run:

| Offered per second | Before: longest call, s | After | Before: thousands stored | After |
|---|---|---|---|---|
| 80,000 single inserts | 2.35, 0.94, 2.32 | 1.35, 0.86, 0.97 | 349, 612, 381 | 432, 543, 482 |
| 320,000 | 2.32, 2.79, 3.00 | 2.68, 1.29, 1.86 | 259, 343, 232 | 133, 459, 445 |
| 640,000 | 4.19, 2.73, 2.90 | 1.97, 2.04, 1.76 | 119, 230, 206 | 332, 233, 381 |
| 320,000, paused | 5.20, 3.92, 4.21 | 2.20, 3.08, 2.17 | | |
| 250,000 batches of 4 | 4.69, 2.38, 3.43 | 2.57, 2.47, 2.04 | 236, 301, 460 | 429, 255, 636 |
| 500,000 batches of 4 | 2.43, 3.87, 2.22 | 2.55, 2.77, 2.25 | 325, 175, 379 | 295, 474, 577 |
| 20,000 batches of 100, which are never paced | 2.15, 2.04, 1.90 | 2.22, 1.94, 1.86 | 607, 910, 1,623 | 745, 1,261, 1,485 |

In 20 further runs at 320,000, half of them on two cores, the longest call took 1.19 to 2.15 s, and over 2.1 s in 1.

## What remains

Single inserts to a live cluster were late only when the thread waited for a CPU for over half of the run. With the nodes paused, or with batches of 4, calls can still be
up to about a second late. None of the final runs had a CPU to itself, so the client's share of that is unknown. Each refusal runs its callback on the thread, and about half of the
process's CPU time is in glibc's allocator.
