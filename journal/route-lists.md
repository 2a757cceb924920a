# Scan requests with many intervals

## Problem

A list of routes became one request per node, with up to 2,048 intervals. Each interval costs the event loop a pin and a cut, so one handler ran for tens of milliseconds, and a barrier's reply started all that had waited.
Forty such clients [deposed leaders](bugs/route-list-scans-depose-leaders.md).

## Decision

- **A request has at most 128 intervals or 32 KiB of bounds.** The client starts another request, so the round trips still overlap. A node leaves out the rest of a larger request, and then gives no read position, which would have to hold for all intervals.
- **A request reads eight parts at once, and the others in steps of `ReadScheduler`.** One with over 32 intervals or buckets, or a large query, also starts there. So the scan of one route passes no queue.
- **A request pins at most 1,024 buckets,** which is what its reply can describe.
- **A list has at most 64 misses pending,** and each counts towards a bulk look-up.
- **The scheduler runs for a time slice in each loop iteration.** Connections take turns, so a scan of 20 buckets does not wait for others' lists. The steps of a closed connection are dropped, and a request past its deadline is answered with what it has.
- **Wide and filtered requests have a limit of executions of their own,** so they cannot take those of small scans. The scheduler's wait does not count as a delayed read, which would make small writes yield.
- **A full queue refuses nothing.** The request then reads one part and is answered. A first version refused it, which failed a single client's list with 32 conditions on an idle cluster.

## Rejected without building

| Option | Why not |
|---|---|
| End each reply after a millisecond | 2,000 routes would take dozens of round trips in sequence, each with a barrier and with a pin of all remaining intervals. Forty replies in one handler would still take 40 ms |
| Cut on worker threads | Pins and plans stay on the loop, and the cuts would queue ahead of the disk reads of small requests |
| Admit a few lists before their barrier | Lists of a group without a quorum would block all others |
| Remove the excess intervals from a forwarded request | The owner's read position would then be applied to intervals that it has not seen |

## Reads at their limits

Three nodes with one CPU each served 500 to 2,000 inserts and 500 small scans a second. Four new clients, or as many as stated, then repeated one kind of read for 3 s. The machine had other work, and each cell is one run.
The first build had only the limit of 128 intervals and the time slices. No small request failed in either build, and there was no election.

| Read | Small scans in the first build, p50 and p99 of the worst second, in ms | Now |
|---|---|---|
| None | 0.3; 1.1 | 0.5; 3.0 |
| A minute of 3,000 listed routes | 1.8; 13 | 2.1; 11 |
| The same with a filter, from 40 clients | 186; 591 | 2.4; 19 |
| A minute of an interval of 3,000 routes | 0.6; 4.8 | 0.7; 8.1 |
| On buckets of 8 KiB: `limit=1` from a new client each time | 28; 110 | 2.4; 18 |
| On those: a minute of an interval | 27; 208 | 4.4; 19 |

The 40 clients each sent 512 misses at once, and on small buckets one request pinned every bucket of its range. The later limits address those two.
In the first build, the p50 stayed under 2.5 ms and the p99 under 50 ms beside 65,000 listed routes, keys of 1 KB, 32 conditions with 1,024 values, values of 1 MB, a projection of 1,024 members, `group_by`, empty values, and changes of a range, a list, an interval or a shard.

## What remains

- While lists keep a loop busy on a node with one CPU, the p50 of inserts is about 22 ms instead of 1 ms. The suspected cause is that the log's thread waits for that CPU. It was not traced.
- All requests that one barrier releases are pinned in one handler. After a group has stalled, those may be hundreds of wide ones. Pinning them later would need a second check that the replica is between two entries. This was read from the code, and not measured.
- A result with over 12 MiB of versions of large values is still cut on the loop, likewise unmeasured.
