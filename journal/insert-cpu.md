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
