# CPU time per insert

## Problem

At 5b5372e a batched record cost 9.4 µs of server CPU time against a target of 7.0 and a roofline of 4.5. An unbatched insert
cost 24 to 31 µs against 26 and 15.

## Method

The figures of this section and the next two were timed only on the development machine, while other jobs kept its load
average at 50 to 390. Sequential runs there vary by 20%. Variants that run at the same time on the same cores, at one fixed
rate, agree within about 1%, although each then costs more than it would alone.

## Changes

| Change, by itself | Why | Before | After |
|---|---|---|---|
| The leader checks an entry's keys together, with prefetching; a Bloom filter holds the unapplied keys; apply prefetches the entry and the deduplication results (ee3fd50; not separated) | Filter probes were serial cache misses, 8% of the profile. With 8,500 keys in flight, the old table of 32,768 slots sent about a quarter of the inserts to a lookup on all three replicas | 12.9 µs batched, closed loop, simultaneous | 10.8 |
| The above, and replies without a second parse of the entry, and varints without a store per byte | `ReadStamp` and `ReadMutation` were 5.5% of the loop under pipelined inserts | 10.5 batched, 18.7 pipelined, 57.1 unbatched; fixed rates, simultaneous | 9.9, 17.0, 54.5 |
| The client numbers a batch in key order | It sorts a batch by key, so sequence numbers arrived in random order, and each replica searched and shifted the client's results twice per record | 3.45 µs on the loops, sequential | 2.77, 3.18 |

[Sorting in the flush thread](memtable-batches.md) landed in the same hour.

Two settings of the benchmark mattered as much as the code:

| Setting | Measured |
|---|---|
| One loop on two cores (the default) against `--threads 2` | Unbatched: 147,000/s at 30 µs against 98,000-111,000/s at 44 µs. Batched: 7.3 against 8.0 µs. A second loop doubles the sockets, groups and logs, while the default already uses the second core for replies and flushes |
| 16 clients with 16 batches in flight against 512 with one, on two loops | 9.05 against 10.4 µs. A batch is one message per loop of the cluster, and only messages of one connection share a system call |

## Tried and rejected

| Idea | Result |
|---|---|
| Link-time optimization | It links once `static_assets.cc`, whose top-level `asm` defines symbols, is compiled with `-fno-lto`. Batched 10.48 to 10.42 µs, pipelined 18.72 to 18.79, unbatched 57.1 to 56.0, for three CPU-minutes per link |
| tcmalloc, since `operator new` is the largest symbol of every profile | 1 to 4% slower than mimalloc. The samples are the first touch of a cold block, and move to the caller |
| jemalloc, with and without huge pages; mimalloc with huge pages | 103.5, 101.5 and 97.7 µs against 98.6, at a low rate |
| Reno instead of BBR | 33.9 and 35.0 µs against 36.3 and 35.6; on the loops and the reply thread alone, 31.2 and 30.9 against 31.5 and 31.0 |
| Rounds of 4 ms for 5,000 closed-loop writers | 33.9 µs against the same two runs. Too little for a rule that must recognize many closed-loop writers |
| `O_DIRECT` for the log | A synced write of 256 KiB takes 88 µs of CPU time instead of 174, and one of 48 KiB 74 instead of 107. That is about 0.2 µs per batched record, but tmpfs before Linux 6.6 refuses it, so it needs a second write path |

The wrong guess was that instructions matter. The path waits for memory: every gain removed or overlapped cache misses.

## The floor of an unbatched insert

The earlier floor of 11 to 12 µs came from a loop over 400 connections. A bare `epoll`, `recv` and `send` loop with the
benchmark's shape (three servers, 5,000 closed-loop clients, 15,000 connections) took 13.8 to 15.3 µs per request, in the
same ten minutes in which rpstore took 34 to 36. Of those, the reply's `send` alone was 13 to 14 µs: on loopback it also
runs the client's receive path and its acknowledgment, on socket state that another core wrote last. Its profile is flat.

## Result

Alternating runs on an idle machine, as thousands of inserts/s and µs of server CPU time:

| Load | `baseline` | 3e87114 |
|---|---|---|
| Unbatched, 5,000 writers | 83, 70, 73; 45.7, 52.6, 49.4 | 166, 168, 173; 29.1, 29.5, 27.7 |
| Batches, 512 writers | 369, 432, 377; 14.0, 14.5, 13.9 | 928, 864, 818; 6.7, 6.7, 7.0 |
| Batches, 16 writers with 48 in flight | 410, 412, 456; 14.0, 16.1, 12.0 | 1,148, 909, 966; 6.1, 6.7, 6.6 |

89c00d2 had measured 201,000/s at 24.2 µs, on another machine and with 10 generator cores instead of 18.

## No regression between 0.2.0 and 0.3.0

The two releases, alternately on the same twelve reserved cores of a busy machine, with 5,000 unbatched writers:

| Build | Thousands of inserts/s | µs each |
|---|---|---|
| 0.2.0 (5b5372e) | 100, 97, 106 | 38.0, 42.4, 41.2 |
| 0.3.0 (77c267b) | 118, 92, 117 | 38.5, 43.4, 38.9 |

They do not differ. One build's cost follows the host: 24 to 43 µs have been measured. A dependent load that misses the
1 MiB second-level cache took 175 to 235 ns within 2 to 8 MiB, even while the virtual machine was idle, so the shared third-level cache
held nothing, and an insert is mostly such misses.

## Paired windows

Separate runs cannot resolve 3%. A throwaway build read switches from shared memory, and a script changed them in random
order every 0.4 s during one run of 5,000 writers (1.5 s for the rounds). Each figure is the median ratio of CPU time per
insert between windows of one cycle, without the compaction threads, with its standard error. All are local.

| Change, by itself | CPU per insert | Kept |
|---|---|---|
| A connection's state, in four objects, is prefetched before `recv`, and before the completion of its reply | -3.6% ± 2.0 | Yes |
| Replies are sent 32 at a time, after prefetching each level of the path from the id to the socket for all of them | -3.4% ± 1.7 | Yes |
| Those two together, in another run | -4.4% ± 1.6 | |
| The client clears `TCP_QUICKACK` after each request | -2.9% ± 1.6 | No. It adds a system call to the client, and at 60 requests/s only moves the acknowledgment to a timer, where the benchmark does not count it |
| No reply thread | +7.9% ± 2.2, and 40% fewer inserts | No |
| A closed-loop client whose last write took over 25 ms (12 ms) asks for long rounds | +6.8% ± 2.6 (+0.6% ± 2.7) | No |

The reply thread's copy of a small reply also lost its allocation, which was not timed.

The wrong guess was again longer rounds. With the two kept changes, the kernel is 63% of the profile: 42% is the reply's
`send` and 16% the loop's `epoll_wait`, `recv` and page faults. No function of rpstore is above 1.6%, and the allocator is 4%.
One request per packet is the bottleneck: the same server spends 7.3 µs per insert when a connection carries many.

## Three builds compared

`bench/insert_cost.py`, as the median and range of three runs. 3e87114 alternated with the tag `baseline`.

| Load | Target | Thousands/s; µs each, at 07ab5e1 | Result | At 3e87114, on a quieter host | `baseline` there, medians |
|---|---|---|---|---|---|
| Unbatched, 5,000 writers | 168,000/s; 27 µs | 166 (132-167); 33.2 (32.4-33.3) | Missed | 168 (166-173); 29.1 (27.7-29.5) | 73; 49.4 |
| The same on one route's tail | 100,000/s | Not run | Met at 3e87114 | 208 (179-218); 23.0 (21.5-24.5) | |
| Batches of 100, 512 writers | 825,000/s; 7.0 µs | 626 (623-752); 8.2 (7.8-8.7) | Missed | 864 (818-928); 6.7 (6.7-7.0) | 377; 14.0 |
| The same, 16 writers with 48 batches in flight | The same | Not run | Met at 3e87114 | 966 (909-1,148); 6.6 (6.1-6.7) | 412; 14.0 |

The batched cost also follows the host: within two minutes, 07ab5e1 and 0.4.0 alternately measured 8.5, 8.7 and 7.0 µs and
8.4, 8.3 and 7.1 µs. The targets were 8 and 5 times better than etcd's 21,000/s and 134 µs in prototype experiments, and 5 and 2.5
times better than PostgreSQL's 165,000/s and 17.7 µs.

## 0.5.0 against 0.4.0

An insert cost [about 20% more](one-machine-results.md#against-050) than in 0.4.0, and profiles showed no cause. The machines have no instruction counters, so
we divided the nodes' metrics and the kernel's TCP counter by the inserts. Three alternating runs of the closed loops, on an otherwise idle machine:

| Per record | Unbatched: 0.4.0 | 81ea8a4 | Batched: 0.4.0 | 81ea8a4 |
|---|---|---|---|---|
| Server CPU, µs | 28.7, 25.9, 28.0 | 35.5, 35.8, 29.9 | 8.2, 7.8, 6.8 | 8.5, 8.1, 6.9 |
| Generator CPU, µs | 36, 34, 34 | 45, 46, 41 | 2.9, 2.9, 2.7 | 4.6, 4.6, 4.0 |
| Bytes handed off | 3, 3, 7 | **33, 28, 32** | 19, 3, 14 | 5, 4, 5 |
| Bytes compacted | 7, 11, 16 | **172, 136, 88** | 147, 156, 148 | 102, 146, 163 |
| Forwards per 1,000 | 19, 14, 44 | 54, 56, 63 | 1 | 0 |
| Syncs per 1,000 | 2.9, 2.8, 3.1 | 4.7, 4.6, 4.6 | 1.4, 1.3, 1.1 | **2.4, 2.3, 2.2** |
| TCP segments per 1,000 | 3,023, 2,772, 2,942 | 3,166, 3,192, 3,141 | 112, 110, 102 | **170, 165, 160** |

### Reliefs that overshoot

We suspected spreading, but no later run counted a spread. The moves were reliefs. Placement raised a busy node's load by u / (1.2 - u) of its busy fraction u, which was fitted to the fleet's machines.
A saturated node among nodes at 80% thus had 2.5 times the mean load, and a relief moves the whole excess. The load is now the overload threshold, scaled linearly with u. That deletes a constant.

| Variant | Unbatched, µs | Bytes handed off | Verdict |
|---|---|---|---|
| *First series:* unchanged | 32.1, 29.9, 27.6 | 26 to 36 | |
| The load is never raised | 28.2, 28.0, 25.7 | 2 to 6 | Rejected: [a slow machine needs it](spread-policy.md#on-120-virtual-machines) |
| No relays among members with similar rates | 29.4, 29.4, 27.5 | 20 to 33 | |
| *Two more series:* unchanged | 34.0, 28.0, 34.8; 26.9, 30.4, 29.6, 29.3 | 20 to 31 | |
| **Linear** | 32.4, 32.0, 31.4; 32.0, 25.4, 33.4, 28.3 | 12 to 20 | No gain in CPU time here. Kept for the whole load, below |
| No relays among members with similar rates | 32.2, 28.0, 33.7, 33.6 (last series) | 25 to 36 | No gain by itself. 9ba0d35 has it, and 762f141 reverts it |
| Both | 31.9, 25.6, 28.0; 27.0, 30.3, 27.7, 28.7 | 5 to 19 | |

On three nodes, the groups of a division inherit the first group's relays, and pacing keeps them. The reverted commit has a test that shows it.

| Whole load on 16 nodes, the same two series | Unchanged | Linear |
|---|---|---|
| Server cores | 12.6, 12.0, 12.2; 12.1, 12.1, 12.2, 12.4 | 11.5, 11.6, 11.7; 12.1, 11.8, 11.4, 12.2 |
| Bytes compacted per insert | 199, 229, 248; 250, 220, 269, 319 | 245, 166, 154; 169, 178, 192, 239 |
| Scan p99 of the largest class, ms | 58, 39, 57; 50, 67, 52, 44 | 32, 33, 55; 35, 51, 34, 47 |
| Insert p99, ms | 626, 313, 524; 494, 719, 567, 405 | 150, 183, 545; 126, 474, 211, 494 |

In the first three pairs, the host took more CPU time from the unchanged runs. The last four pairs ran in the opposite order.

| Fleet model, seeds 1 to 6 | Unchanged | Linear |
|---|---|---|
| `overload-small`: failed inserts, in all | 124,285 | 81,934 |
| [Overload on 24 servers](write-rule-ablation.md#method) | 107,511 | 96,636 |
| `cold-start-small` | 12,318 | 12,378 |
| `busiest-route-small` | 21,358 | 21,281 |
| `bulk-load-small --servers 12 --duration 10`: mean records/s | 211,100 | 211,300 |
| 18,000 inserts/s on 24 servers with `--speed-ratio 3`: median p99 of inserts; of the two smallest scan classes, ms | 66; 15 / 24 | 66; 14 / 29 |

### Batches without credits

A part of over 4 KiB needs a credit. We instead cut parts of up to 32 KiB into uncredited requests, while the group does not pace.

| | Server CPU, µs | Segments per 1,000 | p99, ms |
|---|---|---|---|
| **Credits** | 8.1, 7.7, 8.0 | 169, 158, 164 | 211, 183, 211 |
| Small requests | 7.9, 7.6, 7.2 | 145, 139, 138 | 219, 278, 313 |

That saves about 5%, but the queue then starts pacing, the p99 rises, and a node no longer bounds these bytes. It was not kept.

### Results

0.4.0 and 6db5996, alternately. The CPUs waited for the host's for 6, 3, 7 and 31 s in the runs of 0.4.0, and for 25, 2, 55 and 2 s in the others.

| | 0.4.0 | 6db5996 |
|---|---|---|
| Unbatched, µs | 24.7, 28.3, 25.0, 24.9 | 26.0, 27.2, 28.6, 29.8 |
| On one tail | 21.8, 22.9, 21.9, 21.6 | 23.9, 24.7, 26.4, 23.7 |
| Batched | 6.6, 6.9, 7.3, 6.4 | 7.9, 8.0, 8.4, 7.6 |
| Whole load: scan p99 of the largest class, ms | 77, 26, 38, 53 | 49.6, 30, 39, 32 |
| Insert p50; p99, ms | 22, 20, 20, 29; 397, 157, 126, 556 | 92, 41, 85, 46; 319, 128, 219, 128 |

An earlier series, which included the reverted relay change, was worse. Its waits were 64, 5 and 7 s for 0.4.0, and 51, 2 and 30 s for the other.

| | 0.4.0 | Both changes |
|---|---|---|
| Unbatched; on one tail; batched, µs | 25.5, 27.4, 25.0; 23.7, 23.0, 21.4; 7.3, 6.9, 6.6 | 33.8, 26.1, 30.4; 24.9, 23.4, 28.6; 7.8, 7.9, 8.0 |
| Whole load: scan p99 of the largest class, ms | 83, 35, 30 | 58, 35, 64 |
| Insert p99, ms; failed inserts of the first run | Failed, 207, 142; 51,904 | 1,027, 163, 733; 9,570 |

**The limit of 10% is still missed.** What remains:

- Batches pay for the credits' packets and for smaller rounds.
- Three saturated nodes still hand off about three times the bytes of 0.4.0. `recvmsg` and the deduplication table add about 1% each.
- The generator needs a quarter more CPU time per insert, in a flat profile of first accesses to each client's state, which the [deleted prefetching](client-flow-control.md) overlapped.
  Under the whole load a request spends a mean of 23 to 27 ms in its server, so most of the median's rise above that is probably a wait in the generator.
