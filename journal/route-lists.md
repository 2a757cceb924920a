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
