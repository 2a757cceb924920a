# Allocations and cache misses of an insert

## Problem

In 0.6.0 an unbatched insert cost the servers 32 µs and the client 42, and a batched record 7.7, against floors of 15, 14 and 2.3. The targets were 0.7, 0.65 and 0.55 times those costs. **All three are missed.**
[The results](#results) are below, and [vector-encoder](vector-encoder.md) has the changes to storage.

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

## A second attempt: finish a request while it is cached

The sampled addresses showed that much of the client's stalls were second accesses, such as the look-up of a queue that the previous step had just created. A saturated thread read
hundreds of replies, then advanced their queues, then ran their completions, then started their next calls. Each step evicted the state of the next.

Both clients ran at the same time against one cluster, with 1,500 writers each. Figures are µs per insert, in all and in user space.

| Change, by itself | Load | Before | After |
|---|---|---|---|
| After every 16 reads or 16 clients' calls, the thread runs its deferred tasks, starts the calls that they have submitted, and sends | Closed loop | 44.8, 45.9, 63.6; 30.5, 31.2, 42.1 | 44.9, 39.6, 60.4; 26.5, 24.7, 38.0 |
| | 15,000/s. The last two runs were overloaded, and both builds failed inserts | 54.2, 49.4, 48.7; 36.8, 35.7, 35.5 | 51.8, 42.1, 44.7; 34.1, 27.0, 29.3 |
| Each event loop of the `rpstore` program reuses the blocks that it freed last | Closed loop | 42.7, 35.6, 41.8; 26.7, 22.4, 26.1 | 35.0, 35.5, 33.4; 20.0, 21.3, 19.2 |
| | 15,000/s, two clusters. Both failed inserts in the last run | 54.1, 59.9, 62.1; 35.9, 37.1, 39.7 | 53.0, 58.5, 60.3; 32.5, 35.4, 37.7 |
| | The servers in those runs | 61.1, 63.9, 60.1 | 60.8, 61.2, 58.4 |

Allocators with such a cache had gained nothing before, probably because a block was freed hundreds of requests before its reuse. The cache holds at most 4 MiB per loop.
A program that links the library keeps its own allocator, and gets only the first change.

Limiting the reads of an iteration would have been simpler. But a client measures its own saturation by the length of its iterations, and would have started calls faster than it read replies.

### The first change made the servers slower

At 2eccf2d8, an idle 32-core machine measured 27.3, 29.0 and 32.4 µs per insert in the servers, against 24.7, 25.6 and 28.0 for 0.6.0, and a fifth fewer inserts. A write counts as closed-loop if it follows a completion within 0.5 ms.
A saturated thread had missed that by accident. Now it marked every write, and the leaders shortened their rounds. A write is therefore not marked if the previous reply waited over 1 ms in its socket.

| Simultaneous clusters on separate cores, 5,000 writers | Marked | Not marked |
|---|---|---|
| Syncs per 1,000 inserts | 21, 13, 17, 20 | 5.7, 6.7, 4.3, 4.6 |
| Server CPU, µs | 57.5, 53.4, 46.4, 43.7 | 47.1, 52.3, 40.5, 39.9 |
| Thousands of inserts/s | 44, 43, 54, 60 | 46, 38, 65, 63 |

### What remains

| Cost | Share | Why it stays |
|---|---|---|
| The server's `send`, `recvmsg` and `epoll_wait` | 45% | One call each per request, with no read until `EAGAIN` and no `epoll_ctl` |
| TCP acknowledgments without data | 1.1 to 2.0 of an insert's 3.1 to 4.0 packets | A connection is idle for longer than the kernel delays one. The second appears when the reply takes over 40 ms |
| OpenSSL's record layer, with TLS | 18% of the server, 21% of the client | By the profile, mostly first accesses to its opaque state. Avoiding them needs a record layer of our own |
| The client's first accesses to the route, the channel and the pending call | About 20% | Each depends on the previous one |

## Results

`bench/insert_cost.py --scenarios saturated batched --cores-per-node 1 --client-cores 7 --seconds 12`, release builds, alternately on an idle 32-core EPYC machine. 3e00a6fa also has commit times and the other changes of 0.7.0.

| | 0.6.0 | 3e00a6fa | Ratio of the medians | Target |
|---|---|---|---|---|
| Server, unbatched, µs | 32.6, 29.5, 26.1 | 33.7, 29.3, 29.3 | 0.99 | 0.7 |
| Client, unbatched, µs | 41.8, 39.7, 33.9 | 42.0, 36.6, 38.6 | 0.97 | 0.65 |
| Server, batched, µs | 8.4, 8.3, 7.5 | 7.2, 7.4, 7.1 | 0.87 | 0.55 |
| Thousands of unbatched inserts/s | 84, 93, 108 | 72, 81, 78 | **0.84** | |
| Their p99, ms | 173, 145, 95 | 195, 187, 163 | 1.29 | |
| Thousands of batched records/s | 391, 379, 443 | 470, 430, 462 | 1.18 | |

The client's gains above, from a busy Xeon machine, do not show here.

**The unbatched closed loop is slower in all three pairs, and the cause is not known.** The three servers were only 2.3 to 2.4 cores busy, against 2.7 to 2.8, so writers wait for something other than CPU time, or one node
has more than its share. The loss was already in 2eccf2d8, and removing the closed-loop marks did not end it. On the Xeon machine, single runs showed none: 71,000/s for 0.6.0, and 79,000 with the marks removed.

A later series on another such machine did not confirm it, and cleared the client's read batch handler. It had three alternating runs of 10 s each, at 33112311:

| | 0.6.0 | 33112311 | The same without that handler |
|---|---|---|---|
| Thousands of unbatched inserts/s | 88, 93, 93 | 89, 102, 82 | 80, 105, 85 |
| Server, µs | 28.0, 29.2, 26.8 | 28.3, 26.2, 25.8 | 31.8, 27.0, 25.4 |
| p99, ms | 183, 163, 150 | 131, 139, 147 | 145, 123, 173 |

## Not changed

| Idea | Why not |
|---|---|
| An append-only buffer for each tail | The memtable already appends and sorts at the flush. The profile leaves it at most 8% |
| Late records in runs of their own | It could save compaction, about 13% of a batched record, but scans would meet more runs |
| No division of the credit limit among a node's busy groups | Two simultaneous pairs: 124,000 and 164,000 records/s with it, 106,000 and 136,000 without, at 12.7 and 10.1 µs against 12.4 and 9.6. So it does not explain why 0.6.0's batches were slower than 0.5.0's |
| Fewer timers in the client | There is one per client and 250 ms, not one per request: about 2% of the profile |

## The whole load on 16 nodes

`bench/full_load.py --percents 100 --start-delay-seconds 2 --seconds 15 --warmup-seconds 17`, alternately, on a 32-core EPYC machine whose host became contended. The host's delay is the time that all CPUs waited for it during that run and one of `bench/overload.py`.

| Build | Host's delay, s | Scan p99, ms | Insert p50; p99, ms | Failed inserts |
|---|---|---|---|---|
| 0.6.0 | 99 | 24 / 29 / 58 / 58 | 289; 1,467 | Some |
| c187eaef | 127 | 27 / 32 / 56 / 74 | 145; 1,277 | None |
| 0.6.0 | 0.5 | 11 / 14 / 25 / 29 | 46; 166 | None |
| c187eaef | 6 | 11 / 14 / 23 / 27 | 48; 166 | None |
| 0.6.0 | 51 | 494 / 664 / 949 / 1,203 | 112; failed | Over 1% |
| c187eaef | 203 | 53 / 59 / 92 / 114 | 211; 810 | Some |

On a quiet host the two are equal. Eleven nodes were not tried. The overload runs gave no comparison: two of the three on c187eaef exceeded the series' limit of 130 s, and the other four ended 8 to 13 s before it.
