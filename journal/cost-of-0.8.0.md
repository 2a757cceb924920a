# What the fixes of 0.8.0 cost in speed

**No cost was resolved in a failover, an overload or the whole load,** but three runs resolve little, and the whole load's insert p99 may have risen. Saturated nodes store more than 0.6.0 under steady traffic, but less while the hot routes change quickly, and the whole load's insert p99 still misses 100 ms.

All runs are model-run, of release builds (`make`), on 32-vCPU AMD EPYC virtual machines that ran nothing else, one machine per series. Two builds alternate, and values are in run order.
Times are in ms. The *host's delay* is the time that all virtual CPUs together waited for the host in one run of all three commands. The last two ran at the same time, on separate cores.

    bench/full_load.py --percents 100 --start-delay-seconds 2 --seconds 15 --warmup-seconds 17
    taskset -c 0-23 bench/failover.py --client-cores 12 --preload 2000000 --fault-seconds 3 --phases kill pause kill-zone pause-zone
    taskset -c 24-31 bench/overload.py --initial-rate 240000 --factor 5 --seconds 14

## The fixes of wrong answers and lost data

2f45b45c has the Raft timing for slow links, the rule for stalled flushes, inserts' deadlines, the owner checks of queued writes and the scrubber's direct reads. None was timed by itself.
No request failed outside the overload.

| | 0.7.0 | 2f45b45c |
|---|---|---|
| Host's delay, s | 15, 1, 2 | 8, 8, 4 |
| Whole load: p99 of the smallest scans | 23, 10, 12 | 12, 12, 13 |
| Of the largest | **59**, 25, 29 | 30, 33, 34 |
| Insert p50; p99 | 88, 42, 50; 949, 219, 153 | 46, 59, 57; 247, 224, 267 |
| Cores of the servers; of the generator | 13.4, 11.7, 12.1; 15.0, 14.7, 15.1 | 11.8, 12.4, 12.0; 15.0, 15.1, 15.3 |
| A node is killed: longest write; insert p99 | 223, 206, 191; 103, 94, 59 | 214, 174, 201; 85, 85, 53 |
| Paused | 466, 417, 377; 219, 224, 202 | 386, 436, 380; 224, 242, 224 |
| A zone is killed | 409, 314, 338; 183, 134, 160 | 502, 312, 636; 191, 139, 326 |
| Paused | 643, 796, 2,581; 374, 353, 438 | 2,736, 883, 1,002; 353, 353, 397 |
| It resumes | 484, 430, 2,009; 289, 103, 247 | 1,964, 1,638, 1,794; 101, 97, 116 |
| Highest scan p99 of those phases and the returns | 32, 24, 31 | 21, 22, 24 |
| Goodput, thousands/s: 240,000 offered; five times the capacity | 81, 77, 92; 84, 83, 86 | 81, 92, 88; 83, 82, 82 |

On a quiet host 0.7.0 had the lower scan p99 and insert p50, by up to a quarter, but the host also delayed it less. The goodput at five times the capacity was 2% lower. The killed zone's longest write was higher in two runs.

The writes of 1.6 to 2 s after a zone resumes looked like a regression, but the same build had 0.5 to 1 s in the next series. A trace of the clients gave a lead, and no proof.
A resumed leader refuses its old requests before it learns of its successor, with a `retry_after` of 1 to 2 s, because it takes its own pause for a queue. A client ignores that if it knows the new leader: all 1,633 such replies of four pauses.
But three replies in one of two further pauses paced a queue of image misses, which has no leader. No write was slow in that run, so nothing was changed.

## The fixes of load and size

e136b003 has the timeouts that follow the round trip, the index summaries, the reserve for small writes and the bounded scan requests. The host was contended.

| | 2f45b45c | e136b003 |
|---|---|---|
| Host's delay, s | 267, 35, 43 | 110, 128, 3 |
| Whole load: p99 of the smallest scans | 40, 15, 11 | 28, 17, 12 |
| Of the largest | **90**, 35, 29 | **59**, **51**, 35 |
| Insert p50; p99 | 262, 86, 59; 1,355, 590, 195 | 176, 121, 58; 748, 503, 405 |
| Failed inserts | **14,131**, 0, 0 | 0, 0, 0 |
| A node is killed: longest write; insert p99 | 295, 216, 193; 145, 68, 50 | 475, 255, 300; 169, 67, 128 |
| Paused | 407, 529, 457; 224, 289, 273 | 593, 498, 416; 295, 284, 267 |
| A zone is killed | 783, 450, 340; 326, 187, 180 | 508, 364, 621; 207, 134, 233 |
| Paused | 1,311, 889, 904; 447, 367, 353 | 732, 896, 588; 474, 514, 367 |
| It resumes | 1,004, 969, 504; 173, 252, 219 | 590, 479, 307; 319, 107, 99 |
| Highest scan p99 of those phases and the returns | **57**, 30, 22 | 35, 42, 47 |
| Goodput, thousands/s: 240,000 offered; five times the capacity | 77, 81, 87; 65, 79, 84 | 85, 81, 95; 68, 70, 91 |

The longest write after a node's kill was higher in all three pairs. The next series did not repeat that.

379efc79 has the later fixes too. Each run ended with a preload of 50 million records into 16 one-core nodes, from six processes. **The host took a fifth to a third of the CPU time in the first pair, and both builds failed.**
2f45b45c's whole load failed requests and its figures were lost, its failover script aborted, its preload exceeded 48 s, and its goodput was 37 and 49. 379efc79 failed 2.3 million requests of the whole load and 20,257 around the node's kill, preloaded in 25.5 s, and had a goodput of 64 in both steps.
The host's delay was 1,910 and 1,033 s. The other two pairs:

| | 2f45b45c | 379efc79 |
|---|---|---|
| Host's delay, s | 20, 12 | 42, 24 |
| Whole load: p99 of the smallest scans | 13, 12 | 13, 15 |
| Of the largest | 43, 27 | 35, 39 |
| Insert p50; p99 | 78, 54; 257, 139 | 74, 77; 262, 313 |
| Cores of the servers; of the generator | 12.3, 11.7; 14.3, 14.7 | 12.1, 12.1; 14.8, 14.7 |
| A node is killed: longest write; insert p99 | 406, 145; 110, 50 | 208, 226; 55, 112 |
| Paused | 437, 422; 278, 284 | 421, 432; 262, 257 |
| A zone is killed | 434, 351; 169, 166 | 476, 328; 219, 134 |
| Paused | 741, 702; 405, 374 | 701, 576; 397, 397 |
| It resumes | 494, 369; 145, 92 | 342, 300; 131, 86 |
| Highest scan p99 of those phases and the returns | 25, 18 | 35, 39 |
| Goodput, thousands/s: 240,000 offered; five times the capacity | 75, 93; 72, 110 | 78, 84; 82, 106 |
| Preload: seconds; server CPU seconds | 22.4, 20.1; 103, 91 | 17.8, 20.5; 87, 83 |
| Its MB handed off; compacted | 611, 509; 2,694, 2,347 | 318, 277; 1,544, 1,287 |

No request failed outside the overload. Two figures may have become worse, and no commit was sought for either:

- **The whole load's insert p99** was 262, 313 and 405 in the later builds' runs with a host's delay under 45 s, against 139 to 590, with a median of 247, in seven such runs of 2f45b45c.
- **The highest scan p99 around a zone's pause** was 35 to 47 in five runs of the later builds, against 18 to 30 in seven of eight runs of 2f45b45c. Each is the p99 of about 3,000 scans.

## Saturated nodes

0.7.0 stored [0.74 to 1.05 times](results-of-0.7.0.md#saturated-nodes) the unbatched inserts of 0.6.0 (f933009). The wrong guess was that an insert had become dearer. The servers' CPU time is the same, 70% of it is in the kernel, and no function of ours has 1%.

Samples of each node's counters showed the same cycle in both versions. The cluster stores 110,000 to 120,000 inserts a second while it is balanced. Then one node is 98% busy and the others about 45%, and it stores 50,000 to 70,000 for 3 to 5 s.
**The cause is the scenario's clock.** `saturated` leaves the dataset's time scale at 2,000 inserts/s, so all hot routes move to the other end of the key space every 3 s, instead of every 160 s. Its rate mostly says how many of those changes fall into the measured 8 s, and how fast placement follows.
The new scenario `saturated-steady` has the design's pace. The old one remains as the harder case.

Two closed loops and an overload ran at once, on separate cores. The host's delay was under 1 s, except 15 s in the last run of be4a59a7. Figures are thousands of inserts/s.

    bench/insert_cost.py --cores-per-node 1 --client-cores 7 --seconds 8 --scenarios saturated saturated-steady
    bench/overload.py --initial-rate 300000 --factor 5 --seconds 14

| | 0.6.0 | 0.8.0 | Ratio of the medians |
|---|---|---|---|
| *be4a59a7, which [keeps its leaderships](bugs/saturated-nodes-exchange-leaderships.md):* `saturated` | 77, 86, 89, 87, 95, 91, 76, 77, 101, 87, 99, 79, 89, 90, 108, 93 | 75, 82, 76, 88, 77, 84, 77, 83, 85, 78, 96, 89, 72, 80, 75, 88 | **0.91** |
| 300,000 offered | 110, 82, 98, 98 | 124, 108, 105, 100 | 1.08 |
| Five times that goodput | 96, 107, 89, 111 | 88, 105, 82, 98 | **0.92** |
| *ff8cbe11, with [one redirect for all moves](bugs/relief-costs-a-redirect-per-range.md):* `saturated` | 89, 93, 98, 72, 80, 92, 88, 81, 87, 93, 83, 84, 89, 79, 86, 88 | 81, 78, 82, 85, 81, 79, 83, 81, 78, 99, 99, 80, 77, 97, 80, 81 | **0.93** |
| `saturated-steady` | 104, 99, 96, 93, 97, 92, 85, 95 | 98, 97, 103, 105, 104, 106, 97, 98 | 1.05 |
| Its server CPU, µs: median (worst) | 29.9 (31.8) | 28.8 (30.1) | 0.96 |
| Its client CPU, µs | 36.8 (39.5) | 36.3 (38.3) | 0.98 |
| 300,000 offered | 98, 80, 73, 97, 105, 99, 84, 91 | 87, 88, 83, 100, 94, 100, 94, 101 | 1.00 |
| Five times that goodput | 77, 111, 91, 122, 103, 126, 92, 136 | 93, 102, 100, 105, 99, 104, 90, 115 | **0.94** |

These ran on eight reserved CPUs of a busy development machine, with 5,000 writers and four client threads:

| Comparison | First | Second |
|---|---|---|
| 0.6.0 and 2f45b45c: `saturated` for 10 s, while profiled | 78, 94 | 96, 77 |
| For 12 s | 90, 91, 84 | 92, 100, 102 |
| 420,000 offered to both, after the same 8 s of load | 119, 118 | 124, 140 |
| Without and with the single redirect, as first built; 10 s | 111, 79, 79, 86 | 102, 93, 94, 102 |
| As committed; 12 s, on a busier machine | 67, 75, 72, 77, 62, 66 | 77, 78, 74, 79, 64, 95 |
| Its thousands of forwards | 8, 49, 37, 20, 41, 55 | 0, 11, 20, 25, 22, 2 |

So the single redirect removes about 60% of the forwards, and gains a median of 3%.

**What stands in the way.** After a change of the hot routes, a node is saturated for 1.5 to 2 s before its first relief, and needs a second one 2 s later. Relays had kept the same imbalance at 110,000/s in the first seconds of a run.
They do not start again, probably because a group must have twice the mean node's rate, which on three nodes is two thirds of all writes. Starting them at saturation was not tried, since it would hide the congestion that moves the ranges.
Why 0.6.0 follows a little better in this window is not known. It made 29 to 36 handoffs in 12 s, against 10 to 22.
In an overload, requests carry about seven records, and the goodput follows the flushes and compactions from second to second, between 100,000 and 190,000. The profiles of the two versions differ by no more than a point or two, except that 0.6.0 spends more in its allocator.

## The whole load's insert p99

Two runs of be4a59a7 raised the priority of one of the generator's six processes by 10 steps, and read each node's histogram.

| | First run | Second run |
|---|---|---|
| Insert p50; p99 of that process | 38; 545 | 39; 139 |
| Of the other five | 49 to 51; 545 to 578 | 68 to 75; 195 to 224 |
| That process's p99 in each second | 247, 247, 211, 202, 147, 119, 67, 54, 68, **912, 930**, 283, 63, 60, 95 | 72, 65, 85, 88, 105, 94, 67, 59, 150, **233**, 183, 68, 65, 75, 68 |
| Writes that spent over 100 ms in their node: the worst node; the next | 7.4%; 1.4% | 1.4%; 0.2% |
| Handoffs; paced replies | 51; 41,765 | 9; 0 |

The tail has three parts, and none was fixed:

- **Rounds.** Nodes that are over 60% busy wait up to 32 ms for a round, which with the round itself gives the p50 of 38 ms and a p99 of 55 to 70 in quiet seconds. [Shorter rounds cost scans their p99](replication-rounds.md#short-rounds-with-cpu-time-to-spare).
- **The generator.** Its 16 cores are 92 to 96% busy. In the second run, waiting for one added about 30 ms to the p50 and 70 to the p99.
- **One saturated node.** Both runs peak in the same seconds, probably where an eighth of the routes exchange their popularity. The mean node is 75 to 80% busy, so the one that gains them queues until its relief, as above.
