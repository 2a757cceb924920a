# Fleet results up to 0.4.0

The tables behind [fleet.md](fleet.md) and [hot-route-recovery.md](hot-route-recovery.md), from 10 to 600 one-core virtual machines.
No check found a wrong answer or a lost write. On 100 servers and more, every build missed the latency targets. The commands are
those of the time; [the fleet benchmark](fleet-benchmark.md) has replaced them.

| Servers | Build | Load | Outcome |
|---|---|---|---|
| [10](#ten-servers) | e531b30 | 500 inserts/s per server | Scan p99 at most 43 ms. No request failed with a machine or a zone down |
| 100 | 89c00d2 | The same | No request failed without a fault |
| 600 | 89c00d2 | All 300,000 inserts/s | The busiest route never recovered from the cold start, and 7.5% of the inserts failed |
| 60 | 0.2.0 with the first part of the [fix](hot-route-recovery.md) | The 2 busiest routes of that load | No request failed in a cold start or without a zone |
| 240 | Development build of fe836cb, with the whole fix | Its 20 busiest routes | Recovered from a cold start in 8 s. Refused inserts twice more, for 5 s each, with a zone down or returning |

The last two rows are under [The busiest routes](#the-busiest-routes). The figures for 100 and 600
servers precede that fix.

| Measure, 600 servers | Target | Result |
|---|---|---|
| Preload of 500 million records, from one bucket | 5 minutes | Met: 56 s |
| Scan p99 | 50 ms in every class, or 1.3x plain TCP | Missed: 1.4 to 4.2 s. At 100 servers, 35 to 202 ms |
| Insert p99 | 15 ms | Missed: 7.5% failed. At 100 servers, 55 ms |
| Pooled scan p99 over 10 s with a machine failing | 50 ms | Missed: 1.0 to 2.5 s. At 10 servers, 29 to 53 ms |
| Server CPU per successful request, against 100 servers | 1.25x | The process: 301 against 268 µs, 1.12x. The whole machine: 1.35x |
| Violated [guarantees](../docs/reference/guarantees.md) | None | None found |

## Hardware and network

A server has one virtual AMD EPYC core, 4 GiB of memory and an 8 GiB data disk. A client machine has
four cores. Speed differs up to twofold between machines. Three properties dominate the results:

- Traffic passes through a user-space tunnel on the server's only core. An isolated packet costs about
  140 µs of CPU, and plain TCP saturates a server at 10,000 requests/s.
- The host charges its own I/O work to the machine's CPU quota, and suspends a machine that exceeds the
  quota for the rest of a 100 ms period.
- At 600 servers, the first packet between two machines after 30 s of silence is delayed.

Plain TCP from a client machine to the servers, in ms, as p50 / p99. 2.25 MB is about 45,000 compressed
records.

| Servers | 100 | 600 |
|---|---|---|
| Idle: round trip | 3.2 / 9.7 | 3.0 / 7.4 |
| Idle: first connection and request | 5.9 / 14 | 34 / 57 |
| Idle: 2.25 MB from one server | 38 / 254 | 40 / 258 |
| Idle: 2.25 MB from three servers | 20 / 241 | 19 / 239 |
| During the workload: round trip | 2.8 / 21 | 3.1 / 49 |
| During the workload: 2.25 MB from three servers | 20 / 92 | 29 / 151 |

One idle transfer in six is the first of its connection. The last two rows include the delay that
rpstore's own load causes. At 600 they omit 8 of the 64 probes, which did not finish.

## Method

Servers use the default settings, plain TCP and three zones. All start before `init`. Each client process
runs one shard of the [parcel workload](../docs/internals/benchmarking.md#several-machines), with unbatched inserts and a
5 s timeout. `T0` is the current Unix time; `T1` and `T2` are some seconds ahead.

    rpstore server --data-dir DIR --listen 0.0.0.0:7400 --advertise ADDRESS --join SEEDS --zone ZONE --insecure
    bench/run_shard.sh preload 600 $I/192 $T0 load$I.json --preload 500000000
    bench/run_shard.sh traffic 600 $I/192 $T1 run$I.json --warmup 25s --duration 265s
    bench/run_shard.sh read-back 600 $I/192 $T2 back$I.json
    rpstore bench merge run*.json --json run.json
    bench/plot_timeline.py run.json run.svg --fault NAME START END

    tcp_floor serve    # on each server; build the CMake target tcp_floor
    tcp_floor probe --hosts HOSTS --stripes 3 --reply-bytes 2250000

At 600 servers a writer opens about 250 connections, so 78 writers exhaust a process's 20,000
descriptors. The traffic therefore ran as three shards per machine; the preload ran as one.

Each column is one run. The data fits in memory: 500 million records are 1.25% of the design's 40 billion.

## Ten servers

Build e531b30, with two client machines, 84 writers, 5,000 inserts/s and 33 scans/s. The preload of 8.3 million
records took 23 s. The host measured a median of 75% CPU use, and at most 82%.

| 420 s without a fault | Samples | p50 / p99, ms | p99 target |
|---|---|---|---|
| Insert | 2,100,085 | 5.6 / 18 | 15: missed |
| Scan of 1-100 records | 5,989 | 3.2 / 12 | 50: met |
| 101-10,000 | 5,855 | 4.4 / 17 | Met |
| 10,001-40,000 | 1,771 | 15 / 38 | Met |
| 40,001-50,000 | 300 | 20 / 43 | Met, on fewer than 1,000 samples |
| Plain TCP meanwhile: round trip with 5 KB | 16,800 | 2.0 / 8.2 | |
| Plain TCP meanwhile: 2.25 MB from three servers | 840 | 11 / 27 | |

No request failed. An insert takes two round trips and a sync.

### Faults

One run of 475 s under the same load. A fault lasts 15 s, the slow disk 20 s and the zone's outage 28 s. A power loss
drops unsynced writes and the witness. Each p99 is that of the worst 10 s, which hold about 330 scans of all sizes.

| Fault | Scan p99, ms | Insert p99 | Longest write | Failed requests |
|---|---|---|---|---|
| None (the 420 s above) | 42 | 24 | 114 | 0 |
| Power loss | 29 | 20 | 368 | 0 |
| Pause | 33 | 26 | 307 | 0 |
| Disk limited to 20 operations/s | 39 | 35 | 85 | 0 |
| Two-way partition | 34 | 29 | 408 | 0 |
| One-way partition: a server's packets are lost | 40 | 22 | 323 | 0 |
| Partial: packets from the clients and one zone to a server are lost | 49 | 826 | 2,501 | 0 |
| Power loss in one zone | 35 | 110 | 465 | 0 |
| Power loss on all servers, which restart after 2 s | 4,718 | 4,718 | 4,924 | 234 inserts |
| Machine destroyed | 53 | 31 | 329 | 0 |

![Latency and throughput over time on 10 servers](fleet-10.svg)

- Latency was normal again 6 s after all servers lost power.
- The destroyed machine's groups had three replicas after 62 s, of which 60 s are `replace-after`.
- In the partial partition the server keeps its quorums. Writes reach it through a follower after a timeout, and
  are slow for as long as the fault lasts.

### Small buckets

A second cluster on the same machines, with `--bucket-capacity 32KiB`, 1 million preloaded records and the same load.
The scenarios ran beside that load, one at a time. No request failed or caused a broadcast.

| `rpstore bench` | Measure | p50 / p99, ms | Most forwards |
|---|---|---|---|
| `new-clients --clients 200 --preload 100000` | First scan; first insert | 11 / 57; 17 / 36 | 2 |
| `stale-clients --clients 200 --preload 100000` | The same, 2,048 splits stale | 7.0 / 42; 13 / 54 | 2 |
| `hot-tail --insert-rate 500 --scan-rate 100` | 150 scans that met a split or move; all 3,006 | 5.2 / 18; 4.6 / 19 | 0 |
| `wide-scan --duration 55s --scan-rate 5` | 270 scans of 50,000 records in 443 buckets on 6 groups | 18 / 44 | 0 |

Over those 150 s, which include the scenarios' preloads, the load's own scan p99 was 24, 43, 90 and 84 ms by class,
and its insert p99 48 ms.

### Checks on ten servers

| | Default buckets, with the faults | 32 KiB |
|---|---|---|
| Records compared in the load's scans | 138M | 24M |
| Records of the load read back at the end | 12,888,346 | 1,780,005 |
| `bench mixed` operations passed to `check` | 75,150, and 72,407 in the same faults without the load | Not run |
| Violations | 0 | 0 |
| `verify` | 20 groups agree | 20 groups agree |

## Codecs and transfer strategies

Scans of 50,000 records from three servers at 0.4.0, at 8/s under 1,000 inserts/s. Times are the medians of three alternating
runs of about 120 scans. [The journal](scan-variants.md) has the method and all runs of 21 variants.

| Variant | Disk, B per record | p50 / p99, ms |
|---|---|---|
| **The defaults:** typed columns, striped, merged by the client | 54 | 22 / 53 |
| zstd 1; zstd 9 | 77; 76 | 30 / 90; 28 / 80 |
| zstd 1 with a dictionary | 75 | 30 / 110 |
| LZ4 | 113 | 40 / 145 |
| No compression | 182 | 65 / 252 |
| One stream | 54 | 35 / 88 |
| Merged by the server | 54 | 44 / 110 |
| The defaults on idle connections; on new ones | 54 | 22 / 45; 37 / 77 |
| Plain TCP from three idle servers (the worse of two runs) | | 19 / 37 |

## 100 and 600 servers

Build 89c00d2.

### Without faults

| Servers | 100 | 600 |
|---|---|---|
| Client machines; writers | 11; 834 | 64; 5,000 |
| Preloaded records; time | 83M; 45 s | 500M; 56 s |
| Routes; inserts/s on the busiest | 10,833; 4,800 | 65,000; 24,000 |
| Offered inserts/s; scans/s | 50,000; 333 | 300,000; 2,000 |
| Measured seconds | 160 | 60 |
| Failed inserts; scans | 0; 0 | 7.5%; 0.02% |
| Insert, p50 / p99 in ms | 12 / 55 | 20 / failed |
| Scan of 1-100 records | 4.8 / 35 | 7.7 / 1,438 |
| 101-10,000 | 7.6 / 52 | 13 / 1,438 |
| 10,001-40,000 | 29 / 150 | 49 / 1,897 |
| 40,001-50,000 | 44 / 202 | 71 / 4,189 |
| Samples of that class | 1,107 | 2,471 |
| Its p99 divided by plain TCP's during the workload | 2.2 | 28 |
| Mean CPU of the rpstore process | 13.5% | 14.0% |
| Mean CPU of the machine, with tunnel and steal time | 52% | 65% |
| Median CPU as measured by the host | 76%, partly in the read-back | Not read under load |

Results vary between clusters. Two shorter 100-server runs of slightly earlier builds had a scan p99 of
25, 38, 80 and 110 ms, and of 19, 28, 65 and 123 ms.

At 600 servers, eight machines were saturated and the median one was 64% busy. Over the whole run, 63%
of the failed inserts belonged to the two routes that took turns as the busiest. A route's tail lives in
one group. The clients' timeouts caused forwards, polls and retries that kept that group and
the holders of its index page saturated.

### New clients, stale clients, hot tails and wide scans

All ran under the full load of their cluster. Only the first ran at 600 servers. The others need small
buckets, and ran for 30 s on 100 servers with `--bucket-capacity 32KiB`.

| Scenario | p50 / p99, ms | Failed | Forwards, p99 |
|---|---|---|---|
| 5,000 new clients within a second: first scan | 556 / failed | 16% | 3 |
| 5,000 more: first insert | 1,824 / failed | 45% | |
| 500 clients, over 2,000 splits stale: first scan | 14 / 52 | 0 | 2 |
| 500 more: first insert | 14 / 64 | 0 | |
| Scans of all sizes that met a split or move | 8.9 / 157 | 0 | |
| Scans of 40,001-50,000 records, about 430 buckets | 63 / 352 | 0 | |

### With faults, on 600 servers

Latencies are the p99 of the worst 10 s during the fault, in ms. Scans of all sizes are pooled. A power
loss drops unsynced writes and the witness. The machines were not chosen by their load.

| Fault | Scan p99 | Failed scans |
|---|---|---|
| None (the whole period above) | 1,526 | 22 |
| Power loss | 1,588 | 4 |
| Pause | 1,824 | 17 |
| Disk limited to 20 operations/s | 1,007 | 3 |
| Two-way partition | 2,054 | 32 |
| One-way partition | 2,179 | 27 |
| Two machines destroyed | 2,454 | 117 |
| Power loss in one zone, for 28 s | Failed | 5,965 |

![Latency and throughput over time on 600 servers](fleet-600.svg)

At 600 servers, 5% to 11% of the inserts failed with or without a single-machine fault. Without the zone,
about 19% of the inserts and 10% of the scans failed. The run ended 12 s after the zone's restart, before
those rates had recovered. The partitions and the destruction are marked at their planned times; they took
effect up to 30 s later.

### Checks

| Servers | 100 | 600 |
|---|---|---|
| Records compared in scan answers | 366M | 2,404M |
| Records read back at the end | 92,300,031 | 644,300,055 |
| `bench mixed` operations passed to `check` | 37,707 | 58,515 |
| Violations | 0 | 0 |
| `verify` | 200 groups agree | Incomplete: 2 of 1,200 groups unchecked at its 60 s timeout; no difference reported |

Failed inserts are repeated before the read-back; acknowledged ones are not. At 600 servers `verify` ran
beside the read-back, and was not repeated.

## The busiest routes

The busiest routes of the 600-server workload at their full rates (24,000 inserts/s on the first), from
all 5,000 writers. Every writer starts in the same instant with an empty image. Each column is one run.
The two 60-server builds ran on the same machines.

    rpstore bench --shard $I/40 --start-time $T0 --seed $T0 --routes 20 --preload 20000000 \
        --insert-rate 87000 --duration 0s --json state$I.json
    rpstore bench --shard $I/40 --start-time $T1 --resume state$I.json --insert-rate 87000 --writers 5000 \
        --scan-rate 580 --warmup 0s --duration 100s --insert-threads 1 --scan-threads 1 --json run$I.json

| Servers, build | 60, 0.2.0 | 60, first part of the fix | 240, whole fix |
|---|---|---|---|
| Routes; inserts/s; scans/s | 2; 36,000; 100 | 2; 36,000; 100 | 20; 87,000; 580 |
| Client machines | 10 | 10 | 20 |
| **Cold start:** failed inserts | 316,697 | 0 | 114,286 |
| Last failure after | 17 s | | 8 s |
| Longest write | 6.8 s | 1.1 s | 5.1 s |
| **Afterwards:** insert p50 / p99, ms | 30 / 64 | 30 / 60 | 34 / 107 |
| Pooled scan p50 / p99, ms | 6 / 45 | 6 / 44 | 8 / 75 |
| CPU as measured by the host: median; busiest | | 55%; 78%, around the zone's return | 51%; 93% |
| **5,000 new clients** within a second: first scan p50 / p99, ms | | 22 / 145 | 20 / 131 |
| 5,000 more: first insert p50 / p99, ms | | 21 / 142 | 18 / 69 |
| Failed first requests | | 0 | 0 |
| **Power loss in one zone,** first 10 s: insert p99; scan p99, ms | | 374; 65 | 794; 474 |
| Longest write | | 1.5 s | 2.4 s |
| Failed inserts until the zone returned, after about 20 s | | 0 | 17,137, none in the first 17 s |
| Failed inserts after its return | | 0 | 46,437 |
| **Checks:** records compared in scans; violations | 12M; 0 | 45M; 0 | 265M; 0 |
| Records read back | Not run | Not run | 28,787,065 |
| `verify` | Not run | 120 groups agree | 480 groups agree |

![Latency and throughput over time on 240 servers](fleet-240.svg)

- 96% of the failed inserts at 240 servers were refused as `overloaded`, and so certainly not stored. One
  of 58,158 scans failed.
- During both later episodes the two remaining replicas of a hot group were 86% to 96% busy. They sent 22
  to 27 MB/s each, and the leader 50 MB/s after the third replica's return. On one core, such a route has
  little capacity to spare with a replica missing.
- The new clients used routes of their own, beside the running load.
- The cluster of 240 is large enough to have the delay of first packets. That of 60 is not.

With a CPU model of these machines, the simulator runs the busiest route alone on 600 nodes. No insert
fails in a cold start, after the leader is killed, or after its zone loses power. The longest writes take
0.8, 0.3 and 1.7 s. The model has no scans and no other routes.

## Not measured

The whole load with the fix, data larger than memory, servers with several cores, TLS, `scatter` placement, and the permanent loss of
a zone.
