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

## What remains

Calls that are very many are still late on a busy machine. Further runs of the last design took 2.8 and 3.7 s with batches of 4, and 3.3 s with 640,000 single
inserts a second, which took 2.9 s before at a lower load average. Each refusal runs its callback on the thread. Counting a call as several mutations might help, but would refuse
single inserts during an ordinary failover; it was not tried.
