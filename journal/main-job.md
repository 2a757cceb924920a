# The main job and its target

## Problem

A freight company ingests 300,000 parcel scans a second from 5,000 clients, and its dispatchers ask 2,000 times a second
for one route's scans in a time range: 1 to 50,000 records. Storage, replication and addressing all trade reads against
writes, so the design needs one number to decide by.

## Candidates

| Number | Verdict |
|---|---|
| Highest insert rate | Batching inflates it, and real writers send one record at a time. Nobody waits on it once it exceeds the load |
| Scan latency on an idle cluster | Omits the hard case: half of the queries end at a tail that is being written, split and moved |
| p99 of all scans under load | With log-uniform sizes only 2.1% of scans exceed 40,000 records, so almost half of those could be arbitrarily slow |
| **p99 under load in each size class, under 50 ms** | Chosen, with classes up to 100, 10,000, 40,000 and 50,000 records |

Three rules keep that number honest. Arrivals are open loop and latency runs from the scheduled time, since a closed loop
stops sampling during a stall. A failed request counts as a miss. Every answer is checked, since a short answer is a fast
one. Once the target is met, CPU per insert comes next, and then disk per record.

## What the target implies

The mean scan has 4,600 records, so scans deliver 9.2 million records (1.8 GB) a second, 31 times the insert rate. A
nanosecond per scanned record therefore costs as much as 31 per insert. The largest result is 10 MB, which took 89-166 ms
at p99 between two one-core machines in prototype experiments before the first commit. Both point to sending stored,
compressed blocks and decoding them on the client.

## First end-to-end result

`bench/growth.py` at 4db906d, on a 32-core machine whose load average was 45-67 with other work: twelve nodes with 2 MiB
buckets and `scatter` went from one bucket through 3,443 splits to 20.3 million records, at 104,000-127,000 records/s in
closed-loop batches of 100 under 100 scans/s. No request failed and no answer was wrong.

Each node was then killed in turn under 5,000 unbatched inserts/s. Again none failed; the longest write stall was 169 ms.

| Records | Scans | p50 ms | p99 ms |
|---|---|---|---|
| 1-100 | 2,046 | 1.8 | 13.7 |
| 101-10,000 | 2,049 | 2.8 | 16.1 |
| 10,001-40,000 | 645 | 6.1 | 22.5 |
| 40,001-50,000 | 111 | 9.2 | 30.3 |

After all twelve were killed, every record was read back.

Four earlier attempts grew the file in an open loop and failed, all without a wrong answer:

1. At 150,000 records/s through one client I/O thread, goodput fell to zero in 5 s. The wrong guess was that batches are
   cheap: on 24 groups, a batch of 100 records on random routes is about 20 messages.
2. With more threads, at 150,000 and at 60,000 records/s, the cluster kept up until other work took the CPUs, and then
   never recovered: over 9 million inserts timed out and fewer than 100 were refused as `overloaded`. Six nodes on one
   core reproduced it in 10 s at 2.3 times their closed-loop rate.
3. Once the client refused writes when its I/O thread was saturated, a run at 60,000 had 6% of its inserts refused.

The growth phase became a closed loop, so that it tests correctness at any machine speed. Overload needs its own test.
