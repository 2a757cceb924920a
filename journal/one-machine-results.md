# One-machine results of 0.4.0

They come from 32-vCPU AMD EPYC virtual machines with 125 GiB of memory and one virtual disk (0.2-0.3 ms per synced 4 KiB write), over
loopback TCP, with three replicas and fsync. Servers and the load generator share the machine and the disk. Nothing else ran on it, except
where a section says so. `a (b-c)` is the median and range of three runs. After the first section, some figures are of development builds before 0.4.0.

## The released 0.5.0 against 0.4.0

Each figure is the median of four alternating runs of 0.5.0, with the worst in parentheses.

| 16 one-core nodes, 5,000 writers, 300,000 unbatched inserts/s and 2,000 scans/s | Figure | 0.4.0 |
|---|---|---|
| Failed inserts, of 4.5 million | 0 (0) | 0 (0) |
| Scan p99, with about 600 samples in the largest class | 14 / 18 / 32 / 36 (16 / 21 / 38 / 49.6) ms | 16 / 20 / 45 / 45 (23 / 27 / 71 / 77) |
| Insert p50; p99 | 65 (92); **174** (319) ms | 21 (29); 277 (556) |
| Server cores in use; the load generator's, of 16 | 11.7 (11.9); 14.6 (15.0) | 12.2 (12.7); 14.1 (14.1) |

The load generator is nearly saturated, so these latencies follow the host. [In another series](insert-cpu.md#results), two of three runs had a scan p99 over 50 ms, and one of three of 0.4.0.

The next table uses `full_load.py --nodes 8` with `FULL_INSERT_RATE` and `FULL_SCAN_RATE` set to its rates.

| 8 one-core nodes, 75,000 unbatched inserts/s and 1,500 scans/s | Figure | 0.4.0 |
|---|---|---|
| Scan p99 of the largest class | 11.7 (15.4) ms | 12.9 (14.8) |
| Server cores in use | 4.0 (4.1) | 4.0 (4.3) |
| Insert p99, with [rounds](../docs/internals/replication.md#batching) of up to 32 ms instead of 8 | 43 (45) ms | 19 (24) |

| Three nodes; CPU time is summed over them | Figure | Server CPU per record | 0.4.0 |
|---|---|---|---|
| Unbatched inserts from 5,000 writers, in a closed loop | 148,000/s (132,000); p99 **85** ms | **27.9** (29.8) µs | 195,000/s; 63 ms; 25.0 µs |
| The same on one route's tail | 187,000/s (159,000); p99 54 ms | **24.3** (26.4) µs | 210,000/s; 50 ms; 21.9 µs |
| Batches of 100 | 686,000/s (662,000); p99 **182** ms | **8.0** (8.4) µs | 884,000/s; 96 ms; 6.8 µs |
| Disk per record and replica, without logs, 13 s after a preload of a million | 54.4 (54.8) B | | 56.4 B |
| 40 scans of 50,000 records a second, at 52 B per record | p99 15.1 (15.4) ms | 137 (169) ns | 13.2 ms; 141 ns |
| 200 scans/s on one-core nodes | p99 3 / 4 / 6 / 8 (4 / 4 / 7 / 9) ms | | |
| The same beside an import of 412,000 records/s | p99 15 / 15 / 35 / 34 (16 / 18 / 35 / **52**) ms | | |

**On three saturated nodes, an unbatched insert costs 11 to 12% more server CPU time than in 0.4.0, and a batched one 18%,** where the target is at most 10%.
[Another entry](insert-cpu.md#050-against-040) has the known causes.

## Against 0.5.0

Three alternating runs of each, in order, with the commands of [the performance page](../docs/performance.md#one-machine). The first pair of the whole
load ran while the host was contended.

| Measure | 0.4.0 | f8711fa |
|---|---|---|
| Whole load: scan p99 by class, ms | 26/34/88/105, 10/13/25/34, 11/15/27/27 | 24/27/54/63, 11/15/29/35, 14/17/34/38 |
| Insert p99, ms | 859, 114, 88 | 876, 134, 389 |
| Server cores | 12.9, 11.8, 11.6 | 12.4, 12.4, 12.9 |
| Unbatched inserts: thousands/s; µs each | 171, 203, 207; 25.4, 23.0, 23.3 | 131, 203, 171; 33.3, 24.2, 26.6 |
| On one tail | 231, 244, 231; 20.7, 20.1, 20.7 | 189, 212, 220; 24.9, 22.2, 21.6 |
| Batched | 797, 941, 1,060; 6.9, 6.7, 5.8 | 673, 765, 797; 7.9, 7.4, 6.5 |
| 50,000-record scans: p99, ms; server ns per record | 15.7, 12.7, 13.6; 135, 110, 106 | 11.5, 8.9, 10.0; 109, 118, 130 |

By the medians, an insert costs 7% to 14% more CPU time than in 0.4.0, and the highest insert rates are 8% to 19% lower.

The same for f03e895, after [the changes to pacing](load-control.md#pacing-a-sustainable-load). The machine's CPUs waited for the host's for 31, 45 and 16 s
in the runs of 0.4.0, and for 120, 18 and 10 s in the others, which were a third longer.

| Measure | 0.4.0 | f03e895 |
|---|---|---|
| Whole load: scan p99 by class, ms | 35/52/128/123, 15/19/41/53, 20/23/63/78 | 33/40/72/86, 16/20/38/45, 17/21/39/46 |
| Insert p50; p99, ms | 34, 25, 27; 1,068, 319, 719 | 247, 92, 121; 930, 313, 524 |
| Failed inserts | 5,603, 0, 0 | 1,263, 0, 0 |
| Server cores; client cores | 12.8, 12.7, 12.9; 14.1, 13.8, 14.4 | 11.4, 12.4, 12.4; 14.3, 15.0, 15.3 |
| Unbatched inserts: thousands/s; µs each; p99, ms | 172, 156, 194; 26.9, 29.4, 28.9; 69, 75, 60 | 116, 147, 141; 37.0, 28.8, 34.7; 110, 86, 80 |
| On one tail | 202, 202, 165; 22.6, 22.8, 26.0; 60, 57, 69 | 132, 154, 170; 31.5, 27.5, 26.3; 116, 81, 75 |
| Batched | 919, 763, 728; 6.5, 6.7, 8.2; 80, 524, 107 | 512, 688, 747; 9.6, 8.0, 7.7; 180, 176, 147 |
| 50,000-record scans: p99, ms; server ns per record | 13.2, 15.1, 12.2; 141, 119, 199 | 15.1, 15.4, 14.8; 169, 117, 137 |
| Scan p99 beside an import, ms; thousands of imported records/s | | 16/18/35/34, 11/12/30/15, 15/15/35/52; 468, 412, 409 |

The whole load holds here, except for the median insert, but [it did not on a quieter host](load-control.md#pacing-a-sustainable-load), where 0.4.0 was much faster. There, an unbatched insert
cost 16% more CPU time than in 0.4.0 and a batched one 9%. Here all three kinds cost 19 to 21% more, so **the limit of 10% is missed**. The p99 of batches is 1.6 times that of 0.4.0.

We found no single cause. Pacing is not it: with a delay target of 50 ms nothing was paced, and an unbatched insert cost 29 to 34 µs against 29 to 32. With four times the credit limit and a target of
50 ms or none, batches reached 749,000 to 909,000 records/s in four runs, against 722,000 and 806,000. That would quadruple the queue in front of the scans, and was not adopted.
[Later runs](insert-cpu.md#050-against-040) found one cause in placement.

## Latency against load

The target is a scan p99 under 50 ms in every size class, on 16 one-core nodes, under the full load: 5,000 writers,
300,000 unbatched inserts/s and 2,000 scans/s on 65,000 routes. **One of two runs met it.** In the other, each insert
cost a third more CPU time, and the load generator saturated.

![Latency against load](latency-against-load.svg)

    bench/full_load.py --percents 30 65 100 --step-seconds 6 --start-delay-seconds 2 --plot load.svg
    bench/full_load.py --percents 100 --start-delay-seconds 2

| Load | 30% | 65% | **100%** | 100%, second run |
|---|---|---|---|---|
| Inserts/s done | 90,000 | 195,000 | 300,000 | 263,000 |
| Failed requests | 0 | 0 | 0 | 957,467 inserts, refused as `overloaded` |
| Scan p99, ms: 1-100 records | 3.4 | 5.7 | **11** | 22 |
| 101-10,000 | 7.1 | 7.7 | **13** | 25 |
| 10,001-40,000 | 15 | 15 | **26** | 57 |
| 40,001-50,000 | 12 | 19 | **28** | 75 |
| Scan p99.9 of the four classes, ms | 12, 81, 27, 12 | 10, 12, 18, 25 | 17, 20, 42, 46 | 33, 42, 81, 131 |
| Insert p50; p99; p99.9, ms | 8.7; 15; 88 | 15; 23; 29 | 19; 81; 116 | 1,007; failed |
| Server cores, of 16 | 5.8 | 9.2 | 12.1 | 14.0 |
| Generator cores, of 16 | 7.7 | 9.7 | 13.0 | 14.9 |

- The full load runs for 28 s, which gives over 1,100 samples in each class. The other steps last 6 s, and their largest class has
  71 and 193 samples. The data starts at 5 million records and fits in memory.
- Each step has an unmeasured warm-up of 20 s, in whose first 14 s the insert rate rises from zero.
- A busy node [batched inserts](../docs/internals/replication.md#batching) for up to 12 ms. Beyond that, slow inserts
  [wait for CPU time](whole-load-tail.md) in the generator or at a briefly saturated node: 99.9% are answered
  within 50 ms of being read, and 99.9% of the log's syncs take at most 20 ms.
- The result needs all 32 cores. A node that loses 40% of its core to another process delays its inserts by 200-400 ms.

## Insert throughput and cost

Three nodes with two cores each, in a closed loop for 5 s after a 5 s warm-up. CPU time
is summed over the replicas, and includes the warm-up and one further second of compaction.

    bench/insert_cost.py --seconds 5 --client-cores 18 --scenarios saturated tail batched
    bench/insert_cost.py --seconds 5 --scenarios batched-pipelined

| Load | Thousands/s | µs each |
|---|---|---|
| Unbatched, 5,000 writers | 166 (132-167) | 33.2 (32.4-33.3) |
| The same on one route's tail* | 208 (179-218) | 23.0 (21.5-24.5) |
| Batches of 100, 512 writers | 626 (623-752) | 8.2 (7.8-8.7) |
| The same, 16 writers with 48 batches in flight* | 966 (909-1,148) | 6.6 (6.1-6.7) |

\* On a quieter host. The unbatched cost [follows the host](insert-cpu.md#no-regression-between-020-and-030), from 24 to 43 µs.

| Roofline, µs per record | Unbatched | Batches of 100 |
|---|---|---|
| Receive the request and send the reply (a bare C loop with the same 15,000 connections) | 14-15 | 0.4, as three requests |
| Memtable, flush and compaction on three replicas, by themselves | 3.9 | 3.9 |
| Copy to two followers at loopback speed | 0.2 | 0.2 |
| **Sum** | **18-19** | **4.5** |

The rest is [syncs, parsing, deduplication and cache misses](insert-cpu.md).

## Comparison with other databases

    bench/peers/run.sh --records 1000000 --seconds 4    # nine minutes

Three replicas with two cores each, and scans under 2,000 inserts/s. One run of all five systems.
[Benchmarking](../docs/internals/benchmarking.md#comparison-with-other-databases) gives their configurations. Each scan size has about 1,000
samples, except MongoDB's largest (204) and etcd's (53 to 253).

| Measure | rpstore | PostgreSQL 18, covering key | PostgreSQL 18 | MongoDB 8 | etcd 3.4 | Advantage over the best | Target | Result |
|---|---|---|---|---|---|---|---|---|
| 50,000-record scan, p99 (p50), ms | 8.4 (4.3) | 105 (44) | 163 (57) | 169 (77) | 611 (176) | 12.6x | 6x | Met |
| 5,000-record scan, p99 (p50), ms | 3.2 (1.4) | 27 (7.0) | 22 (6.3) | 32 (11) | 85 (20) | 6.8x | 4x | Met* |
| 100-record scan, p99 (p50), ms | 1.5 (0.62) | 1.8 (0.58) | 1.6 (0.55) | 7.7 (1.9) | 20 (3.9) | 1.1x | 2x | Missed |
| Server CPU per scanned record, ns | 59 | 637 | 977 | 1,197 | 3,845 | 10.8x | 10x | Met |
| Unbatched inserts/s (writers) | 141,984 (5,000) | 9,988 (64) | 6,699 (256) | 4,681 (64) | 5,654 (1,024) | 14.2x | 8x | Met |
| Server CPU per unbatched insert, µs | 38.6 | 249 | 429 | 677 | 290 | 6.5x | 5x | Met* |
| Inserts/s in batches of 100 (batches in flight) | 731,975 (512) | 60,625 (8) | 89,000 (8) | 24,350 (32) | 24,300 (128) | 8.2x | 5x | Met* |
| Server CPU per batched record, µs | 7.1 | 43.4 | 30.8 | 221 | 226 | 4.3x | 2.5x | Met* |
| Disk per record per replica, B | 54 | 682 | 376 | 88 | 295 | 1.64x | 2x | Missed |
| The same, including logs, B | 330 | 1,325 | 767 | 455 | 585 | 1.4x | | |

\* The machine was idle, but its host is shared. PostgreSQL's batches were about half as fast as
[on a quieter host](peer-comparison.md#the-ratios-depend-on-the-host). Against its figures there, these four rows
would be missed: 3.6x, 4.6x, 4.4x and just under 2.5x. etcd has also done 12,600 unbatched inserts/s at 190 µs in another run.

Four side-by-side runs of the 100-record scan alone gave a p99 of 0.93 to 0.98 ms, against 1.15 to 1.58 for PostgreSQL:
1.2x to 1.6x, also a miss. A bare TCP exchange took 0.9 to 2.8 ms beside them ([wake-ups](scan-timeline.md#counting-the-wake-ups)).

## Scan paths

    bench/scan_latency.py --threads 2 --preload 1000000 --seconds 6 --phases 100:200:2000 5000:100:2000
    bench/scan_latency.py --node-cores 1 --routes 1 --preload 500000 --seconds 16 --phases 0:160:24000

Three nodes and four client cores. The rows at 71,000 inserts/s, half of the highest unbatched rate, are part of the
comparison above, where the generator has 14 cores. The last row has 50 to 100 samples per run.

| Scan | Inserts/s | p50, ms | p99, ms |
|---|---|---|---|
| 100 records | 2,000 | 0.42 (0.42-0.48) | 1.1 (0.89-1.1) |
| 5,000 | 2,000 | 1.3 (1.2-1.4) | 3.7 (3.7-3.8) |
| 100 | 71,000 | 1.4 | 6.3 |
| 5,000 | 71,000 | 2.5 | 9.8 |
| 50,000 | 71,000 | 7.1 | 18 |
| 1-100, of one hot route | 24,000 | 1.2 (1.1-1.3) | 5.5 (5.5-6.1) |
| 101-10,000, of that route | 24,000 | 1.9 (1.8-2.1) | 7.1 (6.9-9.4) |
| 10,001-40,000, of that route | 24,000 | 6.9 (6.7-7.6) | 15 (14-17) |
| 40,001-50,000, of that route | 24,000 | 10 (9.6-12) | 20 (18-21) |

Large scans send 51-53 bytes per record, at a live tail too. A new client scans 6,700 scattered buckets of 4 KiB (90,000
records, seven nodes on four cores of a busy machine) in 0.15-0.21 s.

| Path | Floor | What remains above it ([timeline](scan-timeline.md)) |
|---|---|---|
| 100 records | A bare TCP exchange of 25 KB on the comparison's host: p50 0.43 ms, p99 1.4 ms, which is above the target | Small steps of 0.02-0.15 ms. The tail is wake-ups: with virtual CPUs that never halt, p99 was 80% lower |
| 5,000 records | The same for 260 KB (p50 0.58 ms), and 0.5 ms of decoding on four cores | Reading the blocks (0.2 ms), and decoding (0.6 ms), which starts after the whole reply |
| 50,000 records | Estimated: three round trips (0.5 ms), 2.6 MB of TCP (0.4 ms) and 5.3 ms of decoding on four cores: 2.2 ms | The client. Its p99 is scans that share four cores with each other and with the answer check |
| Server CPU per record | Estimated: a page cache read (10 ns) and sending 52 bytes (16 ns): 26 ns | Those two are 42% of [a profile](scan-latency.md#server-cpu-per-scanned-record). Wake-ups and small messages are 25%, and user space, with no hot function, is 32% |

## Failures

Twelve one-core nodes, each in its own network namespace, under 157,500 inserts/s and 1,050 scans/s. That is 70% of
their share of the full load, not of a measured sustainable load. Each fault hits the leader with the most writes. One cluster
went through three rounds of faults and then the rebuild.

    bench/failover.py --steady-seconds 5 \
        --phases kill pause isolate kill pause isolate steady kill pause isolate rebuild

| Measure, ms | Target | Rounds 1, 2, 3 | Result |
|---|---|---|---|
| Longest write, leader killed | 100 | 654, 305, 553 | Missed |
| Longest write, leader paused | 600 | 449, 505, 816 | Missed in one of three |
| Longest write, leader cut off | 600 | 831, 778, 458 | Missed in two of three |
| History scans, p99 over the 5 s after a kill | 50 | 18, 20, 33 | Met |
| The same after a pause; a cut | 50 | 24, 21, 34; 22, 25, 20 | Met |
| All scans, p99 during the rebuild, which took 6 s | 50 | 18 | Met, one run |
| Failed requests in the 10 s after each fault | 0 | 0 | Met |
| Longest write in 5 s without a fault | | 132 | |
| Insert p99 over 5 s: killed; paused; cut off | | 95-252; 99-367; 123-228 | |
| Longest write when the node returns; during the rebuild | | 117-659; 385 | |

A killed leader was replaced after 7 to 36 ms, and its process had closed the last client's socket after 56 to 98 ms. A silent
leader is replaced after 250 to 350 ms. Longer stalls are [queues at a survivor](failover.md#who-learns-of-a-kill-last)
that inherits more load than its core can serve.

With spare CPU time the three stall targets are met. Eight nodes at 55,000 inserts/s, whose busiest survivor used at most 64% of
its core, gave 43 and 50 ms killed, 378 ms paused, and 438, 418 and 533 ms cut off. Other jobs used the remaining cores.

## Threads and TLS

Three nodes with one core per event loop, in a closed loop of single inserts. Each loop has the same memory and the
same number of inserts in flight. Figures are thousands of inserts/s; µs of server CPU time per insert.

    bench/thread_scaling.py --warmup-seconds 5 --seconds 4
    bench/tls_cost.py --warmup-seconds 4 --seconds 4

| Writers per thread | One thread | Four threads | Ratio (target: 3) |
|---|---|---|---|
| 4 with 4,096 inserts in flight | 271 (263-278); 10.3 | 919 (904-956); 12.6 | 3.5, 3.4, 3.3: met |
| 1,000 with one in flight, one run | 71; 25.6 | 236; 34.5 | 3.3: met |

The first load saturates the servers, and the second keeps 60% and 68% of their cores busy. The ratio depends on the host;
the worst that was seen is 2.3. With four threads a client has four times the
connections, which is [part of the higher cost](threads.md#two-causes-inside-the-product).

| 16 writers with 2,048 in flight | Plain TCP | TLS | Loss (target: 25%) |
|---|---|---|---|
| One thread | 422 (374-442); 8.1 | 360 (335-403); 10.3 | 15%: met |

Many requests share a TLS record here. With `--writers 1000 --pipeline 1`, on a busy machine, plain TCP did 58 (55-58) and TLS
46 (43-48), a loss of 20%. With 5,000 writers the runs were [too noisy to compare](transport.md#tls-with-thousands-of-clients).

## Storage engine

One replica without Raft or a network: six stores, 12,000 routes and 10 million records, with existence checks in the
third of the stores that a node leads. Three runs, while a scan benchmark used other cores.

    rpstore_microbench --benchmark_filter='Insert/millions:10/|parcel/columns/32|Scan/records:50000'

| Measure | Figure | Floor |
|---|---|---|
| Event loop CPU per insert | 418 ns (399-429) | About 150 ns, estimated: a copy, a hash and one cache miss |
| Sorting, flush and compaction CPU per insert | 844 ns (844-935) | 220 ns: one encoding |
| Longest loop stall | 4.2 ms (2.7-21); the long ones that were traced [followed the last insert](deferred-sorting.md#quiet-stores) | |
| Write amplification | 1.8 | 1 |
| Disk per record | 53.0 B (52.5-53.0) | 44.7 B of entropy |
| Encoding, per record | 220 ns (218-231) | |
| Decoding in the client, per record | 92 ns (83-96) | About 37 ns, as for uncompressed blocks |
| Reading 50,000 stored records (2.4 MB)* | 0.71 ms | One copy from the page cache |
| Reading the last 2 s of the busiest route (about 26,000 records, 1.3 MB)* | 4.3 ms | 0.3 ms: encoding only the new records |
| Loop and worker CPU per insert with 32 KiB buckets* | 4.5 and 2.0 µs | |

\* One run on a busy machine.

Half of MongoDB's 90 B per record
[leaves no room above the data's entropy](disk-space.md).

## 200 million records per node

Three nodes with two cores each, each in a 4 GiB memory cgroup that includes the page cache, with
`--memory-limit 3GiB`. Each held 10.4 GiB on disk and up to 1.9 GiB resident. The script needs permission to create cgroups,
and 36 GB of disk.

    bench/large_node.py --keep /var/tmp/large --seconds 20 --phases load-tenth inserts load-rest inserts restart
    bench/large_node.py --keep /var/tmp/large --seconds 36 --phases restart large-scans    # or mixed-scans

| Measure | Target | Figure | Result |
|---|---|---|---|
| Server CPU per insert at 100,000/s in batches of 100, against 20 million records | 1.5x | 12.5 against 9.2 µs: 1.36x | Met, one run |
| Restart of all nodes after SIGKILL under that load, with an empty page cache | 5 s | 1.8 s | Met, one run |
| The same after light writes | 5 s | 1.3 s (1.1-1.5) | Met |
| Cold scans of 50,000 records at 30/s, p99 (over 1,000 samples per run) | 50 ms | 22 ms (22-25); p50 7.7 | Met |
| Insert p99 at 2,000/s during those scans | | 8.9 ms (8.3-9.8) | |
| Cold scans of mixed sizes at 250/s, p99*: 1-100 records (4,000 samples) | 50 ms | 12 ms (11-17) | Met |
| 101-10,000 records* (4,000 samples) | 50 ms | 16 ms (14-18) | Met |
| 10,001-40,000 records* (1,100 samples) | 50 ms | 32 ms (23-43) | Met |

\* While other jobs used the remaining cores and the same disk (load average 60-135). There the largest
scans missed the target in two of three runs: p99 was 75 ms (45-80) in this mix (190 samples), and 66 ms (44-70) by themselves.
The restart under load took 3.2 s (3.0-3.3).

- Scans read history for the 36 s after each restart, so the page cache warms meanwhile. The client has two cores.
- Most records were preloaded in key order, which costs less compaction than live traffic.
- A restart under load mostly waits for the WAL: each node read 345 MiB from the one disk.
- The floor of a cold 50,000-record scan is about 5.5 ms: 3 ms to read 2.5 MB and 2.5 ms to decode it on two cores.
- `--keep DIRECTORY` keeps the loaded cluster, and `--phases` repeats parts of the run on it.

## Interfaces

    /usr/bin/python3 -m venv --system-site-packages venv && venv/bin/pip install dist/*.whl
    cmake --build build/release --target client_benchmark
    venv/bin/python bench/interfaces.py --samples 5 --scans 100 --variants VARIANT

One run, with the four variants side by side on eight cores each: three nodes, 500,000 records, one call at a time
and no inserts. Figures are medians in ms, of 500 calls for C++ and otherwise of 5. The scan of 50,000 has 100 calls through
Python and HTTP, and its p99 in parentheses. Parsing JSON is not timed. Each command-line call starts a process with an empty image.

| Variant | Interface | Get | Put | Erase | Scan 100 | Last 100 | Scan 50,000 | Reverse 50,000 | Limit 50,000 |
|---|---|---|---|---|---|---|---|---|---|
| `parcels` | C++ | 0.26 | 0.70 | 0.69 | 0.27 | 0.30 | 2.6 (3.4) | 2.7 | 2.7 |
| | Python | 6.3 | 11 | 1.1 | 0.82 | 1.4 | 19 (26) | 19 | 20 |
| | HTTP | 1.4 | 1.8 | 1.7 | 1.4 | 1.5 | 26 (41) | 25 | 26 |
| | Command line | 17 | 16 | 15 | 17 | 18 | 49 | 60 | 58 |
| `tls` | C++ | 0.31 | 0.96 | 1.1 | 0.40 | 0.39 | 5.3 (7.0) | 5.1 | 5.9 |
| | Python | 0.63 | 0.87 | 0.75 | 0.63 | 0.72 | 18 (28) | 16 | 17 |
| | HTTP | 5.6 | 1.8 | 1.9 | 1.6 | 1.8 | 42 (55) | 33 | 32 |
| | Command line | 22 | 16 | 16 | 16 | 16 | 47 | 50 | 50 |
| `incompressible` | C++ | 0.34 | 1.1 | 0.95 | 0.32 | 0.43 | 5.1 (10) | 5.9 | 4.7 |
| | Python | 0.81 | 22 | 1.4 | 0.99 | 1.1 | 24 (36) | 18 | 17 |
| | HTTP | 1.6 | 1.4 | 1.4 | 1.5 | 1.1 | 42 (48) | 43 | 42 |
| | Command line | 20 | 14 | 14 | 21 | 16 | 56 | 71 | 61 |
| `random-keys` | C++ | 0.23 | 0.75 | 0.68 | 0.24 | 0.26 | 2.4 (4.3) | 2.4 | 3.8 |
| | Python | 0.26 | 0.73 | 0.56 | 0.41 | 0.35 | 13 (22) | 14 | 13 |
| | HTTP | 1.4 | 1.4 | 1.4 | 1.6 | 1.4 | 25 (34) | 22 | 20 |
| | Command line | 19 | 16 | 16 | 19 | 18 | 43 | 40 | 40 |

The targets for 50,000 records, a p99 of 50 ms through Python and 100 ms through HTTP, are met: the worst were 36 and 55 ms.
In three more runs of `parcels` or `tls` on a busy machine, they were 36 and 66 ms. Python's first calls directly follow the four bulk
loads, on one disk. Most of a short command is loading shared libraries;
[the journal](import-export.md#each-interface-against-its-floor) has the floors.

Transfers of 500,000 records in the same run. The import reads a JSON Lines file.

| Thousands of records/s | Export | Backup | Import | Restore |
|---|---|---|---|---|
| `parcels` | 1,170 | 894 | 467 | 399 |
| `tls` | 801 | 664 | 456 | 341 |
| `incompressible` | 718 | 504 | 519 | 295 |
| `random-keys` | 892 | 671 | 430 | 377 |

On an idle machine, importing a million CSV rows takes 1.42 s (1.35-1.58), or 0.93 s (0.92-0.99) with `--overwrite`.

## Cost per node

`bench/scale.sh /dev/shm disk size`: real processes on 24 cores of a 32-vCPU machine, each pinned to one core, with the load
generator on the other 8 and data on tmpfs. One run per size. The insert rates are lowered
to suit that machine, and are not what the same number of machines can carry.

| | 600 nodes, 32 KiB buckets | 1,000 nodes, 32 MiB buckets |
|---|---|---|
| From the first process start until two groups per node are serving | 5.7 s | 20 s |
| **An idle node**, after | 3 s | 12 s |
| Resident memory, median (maximum, just after a `status` call) | 18 (40) MiB | 19 (**56**) MiB |
| CPU, mean | 0.60% of a core | 0.66% of a core |
| Connections | 44 | 47 |
| Messages received per second | 44 | 36 |
| Gossip: entries; bytes sent per second | 3,001; 6.8 KB | 5,008; 7.0 KB |
| **Under load**: unbatched inserts/s over 65,000 routes; scans/s; duration | 20,000; 20; 330 s | 8,000; 50; 16 s |
| From one bucket until 97% of the inserts are carried | 5 s | 8 s |
| Failed requests in the second half; wrong answers | **1.5% of the inserts**; 0 | 0; 0 |
| Insert p99 | Failed | 36 ms |
| Scan p99 by size class | 301, 465, 590, 1,069 ms | 18, 38, 41 ms (none over 40,000 records) |
| Resident memory, median (maximum); connections | 33 (63) MiB; 131 | 20 (64) MiB; 54 |
| Gossip: entries; bytes sent per second | 3,853; 12 KB | 5,059; 7.9 KB |
| Index entries per node; buckets and pages in all | 352; 69,036 and 851 | 5; 342 and 52 |

The node that answers `status` uses the most memory, and releases it within 12 s if it is idle. Before that call, the largest of 600 idle nodes had 23 MiB.
The index has three entries per bucket in all.

The 600 nodes used 20 of their 24 cores on average, and were saturated from second 125 to 290. The cause is not known.

With all 1,000 nodes on one disk and 24 shared cores, the start took 40 s, and 28% of those inserts were
refused as `overloaded`. The [journal](addressing-at-600-processes.md) has the figures for new and stale
clients, hot tails and wide scans, and [the journal](node-load.md#measurements-of-versions-020-to-040) those for balance.

Gossip alone, in the simulator, with two groups per node and 1,500 page bounds, at the heartbeat rate of
a cluster under load. An idle cluster sends about half as many messages.

| | 100 nodes | 600 nodes | 1,000 nodes |
|---|---|---|---|
| Messages sent per node and second | 8 | 8 | 8 |
| Bytes sent per node and second | 12 KB | 12 KB | 11 KB |
| CPU per node, without system calls | 0.02% | 0.05% | 0.05% |
| Memory per node | 0.7 MiB | 1.6 MiB | 2.3 MiB |
| One change reaches every node of an idle cluster | under 50 ms | under 50 ms | under 50 ms |
| Every node sees a killed process as down | 3 s | 4 s | 6 s |
| Every node sees a machine without power as down | 6 s | 7 s | 7 s |
