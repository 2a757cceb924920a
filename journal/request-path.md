# Allocations and cache misses of an insert

## Problem

In 0.6.0 an unbatched insert cost the servers 32 µs and the client 42, and a batched record 7.7, against floors of 15, 14 and 2.3. The targets were 0.7, 0.65 and 0.55 times those costs. **All three are missed.**
[The comparison with 0.6.0](optimized-build.md#results) has the figures.

## Profiles

Three one-core nodes, `perf record`. All profiles are flat.

| Load | Kernel | Largest functions in user space |
|---|---|---|
| Server, 45,000 unbatched inserts/s | 58% | `operator new` 2.3%, `memcmp` 1.7%, `memmove` 1.7%, the clock 1.2% |
| Client, 3,000 writers | 38% | `operator new` 3.6%, handling a reply 2.1%, the image 1.4%, packed pages 1.5% |
| Server, batches of 100 | 24% | Flushes and compaction are 39%, mostly encoding. Sorting and inserting into memtables are about 8% |

The server's target needs 70% of its user time to disappear. The client runs 24,000 instructions per insert in about 29 µs of user time, so it mostly waits for memory.

## Changes

| Change | Effect |
|---|---|
| The leader keeps a request's state, with its first key, in a pool | Two allocations fewer. The cache misses moved to the pool's object, which is now prefetched |
| A client's first page of deduplication results is inline, and its whole entry is prefetched | One dependent cache miss fewer on each replica |
| The client prefetches its own state at a call, and the request's at the reply | The functions that first touch it fell by about 2 points of the profile |
| A packed page is searched without restoring each key | No allocation, and no comparison for most steps |
| XXH3 chooses its vector instructions at run time. Debian's default entry points use SSE2 | XXH3 was 4.2% of the batched profile |

Each is below the noise of a run, so they were timed only together, before the pool's prefetching. Both builds ran at once on the same cores of a busy machine:

| µs per record | Before | After |
|---|---|---|
| Server, 21,000 unbatched inserts/s | 46.4, 42.4 | 44.6, 42.6 |
| Client | 45.9, 52.8 | 45.0, 49.8 |
| Server, batches of 100, one run | 12.6 | 12.1 |

The wrong guess was that removing an allocation removes its cost. A request's state is written once and read 30 ms later, and is uncached both times, wherever it lies.

## Not changed

| Idea | Why not |
|---|---|
| An append-only buffer for each tail | The memtable already appends and sorts at the flush. The profile leaves it at most 8% |
| Late records in runs of their own | It could save compaction, about 13% of a batched record, but scans would meet more runs |
| No division of the credit limit among a node's busy groups | Two simultaneous pairs: 124,000 and 164,000 records/s with it, 106,000 and 136,000 without, at 12.7 and 10.1 µs against 12.4 and 9.6. So it does not explain why 0.6.0's batches were slower than 0.5.0's |
| Fewer timers in the client | There is one per client and 250 ms, not one per request: about 2% of the profile |
