# One-machine results of 0.7.0

[The performance page](../docs/performance.md#one-machine) has the commands and medians. This entry has every run, in order. All are model-run, on 32-vCPU AMD EPYC virtual machines that ran nothing else, one machine per series.
0.6.0 is the release build of f933009. The *host's delay* is the time that all virtual CPUs together waited for the host.

## Cost of a record

8dc7ae1d. `make optimized` ran to its end in 420 s, beside a release build. The host's delay was 47, 73 and 26 s in the rounds of 0.6.0, and 52, 4 and 44 s in the others.

| | 0.6.0 | Release | Optimized |
|---|---|---|---|
| Unbatched: thousands/s | 116, 114, 106 | 83, 82, 78 | 103, 76, 84 |
| Server CPU, µs | 23.9, 25.9, 25.1 | 30.6, 30.5, 28.7 | 24.4, 30.1, 27.0 |
| Client CPU, µs | 30.1, 31.1, 30.5 | 38.0, 37.9, 33.8 | 28.7, 35.4, 34.6 |
| p99, ms | 92, 105, 103 | 139, 157, 173 | 119, 228, 166 |
| Batched: thousands/s | 474, 357, 399 | 455, 397, 460 | 499, 518, 506 |
| Server CPU, µs | 7.5, 8.3, 8.0 | 7.6, 8.1, 7.5 | 6.4, 6.5, 6.7 |
| 20,000 inserts/s: p50, ms | 6.0, 7.1, 5.9 | | 5.6, 6.6, 6.1 |
| Server CPU, µs | 45.1, 47.5, 47.5 | | 43.9, 42.7, 44.0 |
| Client CPU, µs | 41.0, 43.2, 42.2 | | 37.5, 38.4, 39.7 |
| 50,000 records, three client cores: p50, ms | 5.2, 6.3, 3.5 | | 3.3, 2.9, 3.2 |
| Client CPU, ms | 10.1, 11.6, 7.7 | | 6.3, 5.6, 6.0 |
| One client core: p50, ms | 7.9, 9.7, 9.0 | | 5.1, 4.7, 5.0 |
| Client CPU, ms | 7.8, 9.7, 8.8 | | 5.2, 4.5, 5.0 |
| Tail scan, KB | 23.6, 23.2, 23.3 | | 5.6, 5.3, 5.3 |

The large scans read 300,000 preloaded records of one route, after 13 s for compaction, and both libraries were linked with today's `client_benchmark.cc`. The tail scans are `rpstore bench --preload 300000 --routes 100 --insert-rate 20000 --scan-rate 200 --scan-size 100 --tail-share 1`.
At 20,000 inserts/s the nodes are 30% busy. At 50%, an earlier build had a p50 of [11.7 to 13.4 ms](replication-rounds.md#short-rounds-with-cpu-time-to-spare), about the target of 12.

The bulk loads used release builds of 8dc7ae1d. `bulk_cost.py`, `bulk_loaders.py` and `overload.py` ran at the same time, on separate cores and one disk. The host's delay was under 1 s.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Preload: server µs; thousands/s | 4.67, 4.96, 4.78; 693, 659, 680 | 1.43, 1.94, 2.00; 2,424, 1,581, 1,449 |
| `restore` | 4.88, 4.35, 5.12; 474, 545, 476 | 1.34, 1.15, 1.23; 1,190, 1,286, 1,258 |
| Sorted `import` | 4.52, 4.22, 5.75; 532, 538, 396 | 1.49, 1.32, 1.28; 833, 846, 826 |
| 4 loaders, thousands/s | 107, 108, 106 | 395, 388, 388 |
| 256 loaders | 95, 104, 99 | 241, 276, 273 |

So 256 loaders reach only 70% of the rate of four, against 93% in 0.6.0.

## The whole load

Optimized builds: 8dc7ae1d on 16 nodes, in the rounds of the first table, and a5b97df3 on 11.

| Nodes | Scan p99, ms | Insert p50; p99, ms | Thousands of inserts/s | Failed | Server cores |
|---|---|---|---|---|---|
| 16, 0.6.0 | 19 / 22 / 43 / 49.6 | 166; 705 | 300 | 0 | 11.7 |
| 16 | 13 / 15 / 27 / 32 | 74; 242 | 300 | 0 | 11.6 |
| 16, 0.6.0 | 23 / 27 / 55 / 64 | 252; 1,090 | 294 | 3,377 | 11.6 |
| 16 | 9 / 12 / 20 / 23 | 38; 119 | 300 | 0 | 11.2 |
| 16, 0.6.0 | 17 / 20 / 37 / 49 | 136; 430 | 300 | 0 | 11.7 |
| 16 | 12 / 15 / 27 / 32 | 67; 169 | 300 | 0 | 11.8 |
| 11; the host's delay was 23 s | 14 / 16 / 29 / 34 | 57; 289 | 300 | 0 | 10.1 |
| 11, 0.6.0; 49 s | 41 / 46 / 94 / 114 | 202; 1,382 | 296 | 0 | 10.2 |
| 11; 23 s | 17 / 18 / 35 / 36 | 64; 638 | 301 | 0 | 10.2 |
| 11; 86 s | 26 / 31 / **59** / **68** | 77; 567 | 296 | 0 | 10.1 |

The servers of both versions use the same CPU time. The generator of 0.7.0 used 14.0 to 14.3 of its 16 cores against 14.9 to 15.1, which may explain a part of the lower latencies. The busiest of 11 nodes was 96 to 98% busy, so they have no reserve.

## Saturated nodes

The closed loop of 5,000 writers had 0.84 and 0.96 times 0.6.0's rate in [two earlier series](request-path.md#results), and 0.72 in the release build above, while the servers used only 2.2 to 2.5 of their three cores. Longer runs of release builds
then sampled each node's CPU time and counters. Two clusters ran at once, on separate cores. Figures are thousands of inserts/s.

| Series | 0.6.0 | 0.7.0 | Ratio of the medians |
|---|---|---|---|
| 8dc7ae1d, 22 s, four client threads | 98, 86, 78 | 90, 90, 86 | 1.05 |
| The same with ten | 98, 92, 86 | 73, 71, 67 | 0.77 |
| ae863cf3, 20 s, ten threads. The host delayed the first round | 52, 84, 78 | 54 and 62, 75 and 67, 82 and 80 | 0.91 |

| Variant of ae863cf3 | Runs | The cluster beside it |
|---|---|---|
| 0.6.0's client | 71, 81, 78 | 0.6.0: 52, 84, 78 |
| `HasLostCapacity` is always false | 57, 89, 89 | Unchanged: 54, 75, 82 |
| That, and closed-loop marks do not shorten rounds | 79, 73, 94 | Unchanged: 62, 67, 80 |

- **In both versions the rate follows the balance.** The load starts on an empty cluster, and ranges move for most of the run. One node is about 90% busy and the others 60 to 80% until they have.
- **0.7.0 also transfers leaderships,** in 9 of these 12 runs, and 0.6.0 in none of nine. Once a node then led nothing for the last 12 s. The probable cause is that `HasLostCapacity` takes a node that is merely saturated for a
  slowed one. Without it, two of three runs had no transfer, and all three were 5 to 18% faster than the cluster beside them. That is within the spread of one build, and the rule [protects a hot group](saturated-groups.md), so it stayed.
- Ignoring the marks cut the syncs from 150 to 600 per node and second to about 100, with no resolved further gain.
- With two cores per node, the optimized 0.7.0 was 12% faster than 0.6.0 in the one run below.

| Goodput of `overload.py`, thousands/s | 0.6.0 | Release build | Without `HasLostCapacity` |
|---|---|---|---|
| 120,000 offered | 61 and 67, 95 and 90, 87 and 71 | 79, 106, 112 | 100, 112, 115 |
| 240,000 | 48 and 30, 81 and 97, 85 and 78 | 84, 90, 86 | 82, 81, 95 |
| Five times the capacity: 304,000 to 484,000 for 0.6.0, and 422,000 to 573,000 | 63 and 72, 103 and 96, 100 and 117 | 80, 90, 88 | 76, 81, 91 |
| Ten times, at 8dc7ae1d | 98, 93, 81 | 81, 49, 70 | |

0.7.0 is ahead near the capacity and behind far beyond it, for an unknown reason. It is offered more there, since the rate is a multiple of its own capacity. The tenfold runs of both versions ended early,
at the generator's limit of ten million failed inserts. That may also be why earlier runs gave no comparison. The script now shortens such a run.

## Other databases

The optimized a5b97df3, as `RPSTORE_BINARY`, with a copy of `peer_bench` beside it. `peer_bench` had not linked since the command line's code was divided, which no check noticed, because only the lint configures it.
Three systems at a time load and scan side by side on separate cores, and the insert phases run one at a time. The host's delay was 1.6 s in 532 s.
conda-forge had no ClickHouse server, and an older etcd than Debian.

| Measure | 0.7.0 | 0.6.0 | PostgreSQL, covering key | PostgreSQL | MongoDB | etcd |
|---|---|---|---|---|---|---|
| 100 records: p50; p99, ms | 0.57; 0.93 | 0.49; 0.78 | 0.49; 0.86 | 0.49; 0.84 | 1.4; 2.9 | 2.8; 5.3 |
| 5,000 | 1.2; 2.0 | 1.3; 2.4 | 5.4; 12.4 | 6.2; 14.8 | 7.7; 26 | 15; 40 |
| 50,000 | 3.9; 8.7 | 4.4; 10.2 | 44; 131 | 40; 92 | 63; 163 | 136; 238 |
| CPU per scanned record, ns | 48 | 60 | 620 | 597 | 2,140 | 1,986 |
| Unbatched: thousands/s; µs | 156; 25 | 140; 30 | 13.3; 176 | 13.9; 163 | 4.6; 687 | 14.2; 159 |
| Thousands/s with the other writer count | 131 | 80 | 11.5 | 12.1 | 4.2 | 13.2 |
| Batched: thousands/s; µs | 945; 5.0 | 678; 7.0 | 130; 24 | 172; 17.7 | 51; 117 | 38; 118 |
| Disk per record, B: without; with logs | 53; 145 | 54; 322 | 687; 1,399 | 376; 808 | 87; 460 | 295; 597 |
| Under half of the unbatched rate: p99 of 100 / 5,000 / 50,000 records, ms | 15.1 / 5.8 / 17.7 | 7.6 / 9.4 / 20.0 | | | | |

The smallest scan is 0.07 ms slower than in 0.6.0, which is about the estimated cost of [cutting its result](small-replies.md).

## Queries

The same build and machine, while three runs of `query_interfaces.py` used other cores. Each cell has the p50 of three rounds, in ms.

| Query | 0.7.0 | 0.6.0's nodes | ClickHouse |
|---|---|---|---|
| 50,000 records: no filter | 3.1, 3.5, 3.4 | 3.4, 3.5, 3.5 | |
| Equality, 0.01% | 1.2, 1.0, 1.1 | 1.9, 2.2, 2.4 | 3.1, 2.3, 2.3 |
| List and range, 1% | 1.6, 1.6, 1.6 | 2.4, 2.6, 2.3 | 7.6, 5.3, 5.0 |
| Equality, 12% | 4.1, 3.8, 4.4 | 3.4, 3.6, 2.8 | 5.4, 5.2, 5.4 |
| Time, event, depot | 2.7, 3.2, 2.7 | 6.0, 6.4, 5.8 | 5.2, 5.3, 5.3 |
| Counts by depot | 4.2, 4.2, 4.4 | 10.7, 11.5, 12.6 | 4.6, 4.7, 5.0 |
| A million: no filter | 45, 43, 44 | 50, 46, 47 | |
| Equality, 0.01% | 10.5, 10.7, 9.6 | 21, 24, 21 | 9.8, 9.5, 9.9 |
| List and range, 1% | 15, 18, 18 | 25, 28, 25 | 41, 35, 39 |
| Equality, 12% | 51, 57, 44 | 45, 44, 47 | 57, 49, 53 |
| Time, event, depot | 27, 25, 25 | 79, 71, 72 | 68, 68, 69 |
| Counts by depot | 17, 14, 16 | 132, 110, 125 | 20, 24, 20 |

A filter that matches 12% is slower on the servers than on the client, over loopback; it sends an eighth of the bytes. Irregular values and the interference with other scans were not timed again.
The p99 of 145 and 147 ms over HTTP belongs to the first form of each round, with 100 samples, so it is two or more calls in each of those runs. We did not find their cause.

## Control plane

The release build of e6ea7803, one run each. Every read-back found all records.

| | 600 processes | 1,000 |
|---|---|---|
| `status` with stalls: median; longest | 0.75; 1.89 s | 1.59; **2.54** s |
| Retention without stalls | 0.87; 0.91 s | 2.44; 2.84 s |
| With stalls | 1.67; 1.99 s | 3.12; **5.57** s |
| `confirm-disks`: a zone stays off | 1,200 groups in 1.2 s; one copy was retained | |
| 2% stay off | | 120 groups in 1.8 s |
| One node reboots while a zone is off | | 6 groups in 1.3 s |
| Forced recovery | | 120 groups in 38.8 s, of which the command took 25.3 s; 1,012 CPU-seconds |
| Idle, cores in three intervals | | 3.38, 3.80, 3.52 |

The 5.0 idle cores of 0.6.0 are from [an earlier series](idle-cost.md) on the same kind of machine.
