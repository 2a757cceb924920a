# Balancing nodes instead of groups, and dividing a new file along a tree

## Problem

The [first placement](placement.md) balanced the request rates of groups. Four things were wrong.

- **The busiest node decides the latency, and groups say little about it.** A leader pays about five times
  as much per insert as a follower. With the parcel workload on 16 simulated nodes, the busiest node had
  1.5 times the mean load in that unit, and 1.9 after a change of the popular routes.
- **It reacted to noise.** `LoadSpreadsFromOneBucketAndThenStaysInPlace` had failed once. Over 40 seeds it
  failed one, with 6 handoffs in steady state, and three more were at the limit of 3. A group of 83
  writes/s that stops just under its threshold crosses it by chance sooner or later.
- **Spreading was a random search.** 400 groups took 633 handoffs and 1,926 refused offers, and 41 stayed empty.
- **A pause undid it.** In a young file every bucket is under a sixteenth of its capacity, so 30 idle
  seconds made all of them candidates for a merge. On 600 machines 4,754 buckets became 1,904.

## Design

**Load is per node, and computed.** Measured CPU was rejected on paper: a node that batches by arrival
uses most of a core over a wide range of rates, and the simulator has no CPU to measure.

**The source plans, the target verifies.** The source computes a move's effect on all six nodes, and
makes it only if the busiest receiver ends below 93% of the busiest node that it relieves. The offer
carries the load that the source expects at the target, so a stale sample causes a refusal. Both sides
keep their recent moves in a forecast that decays as the smoothed rates catch up.

**A new file needs no samples.** The one loaded group lists all groups, cuts its key sample into 32
slices, and sends each slice with a 32nd of the list. The recipient repeats that. No two senders share
a target. A tail counts for one group at most, however hot.

**A move must be noticeable:** 2% of some node's excess over the mean. Without that rule the three
nodes of the hottest route would give away every other range, one small route at a time.

**Bytes are rented, then bought.** A spread may copy 10 s of the range's traffic, and twice the age of the
overload on top. Short overloads therefore move only tails, and lasting ones also whole ranges.

## Results

Simulator, 65,000 routes at Zipf 0.99, an eighth of which exchange ranks every 20 s; 32 MiB buckets; one
seed each. The changes were made together.

| | Before | After |
|---|---|---|
| 16 nodes: handoffs, refused offers until spread | 86, 454 | 31, 0 |
| 16 nodes: busiest node / mean, just before the changes at 20, 40 and 60 s | 1.51, 1.50, 1.47 | 1.18, 1.18, 1.11 |
| 16 nodes: the same, 4 s after the first two | 1.48, 1.83 | 1.25, 1.25 |
| 200 nodes: groups in use after 4 s, of 400 | 306 | 399 |
| 200 nodes: handoffs, refused offers, MB moved in the first 20 s | 633, 1,926, 14.2 | 458, 246, 5.8 |
| 200 nodes: least loaded node / mean at 20 s | 0.11 | 0.41 |
| 200 nodes: handoffs and merges in 58 idle seconds | 394, 360 | 0, 0 |

200 nodes ran at 30,000 writes/s. 16 nodes ran at 30,000 before and 100,000 after; the old thresholds were
relative, and the new margin is wider at the lower rate. The hottest route alone is 0.93 of the mean at
16 nodes and 11.6 times the mean at 200.

## What we had wrong

- **That all ascending writes are tails.** A preload in key order is many streams that move up through
  empty key space. A tail cut ends at the route's end, which such a stream leaves within moments, and
  the streams inside one popular route looked like one indivisible tail. On 30 machines one leader kept
  about 50 of 224 streams for a minute. A route is now a tail only if its keys are close in time, and a
  stream moves with the empty space above it.
- **That a tail is always cheap to move.** In bytes it is. But on one-core machines each rotation of a
  route with 24,000 inserts/s stalled its 900 writers for 2.4 s. Hot tails now stay for five minutes.
- **That a key sample times a smoothed rate gives a range's rate.** Not just after a handoff or a change
  of the popular routes, which is when it matters. Each sample now records its time and its stride.

## Tuning on real processes

The simulated load had no scans, and most of the following came from them. Each figure is one local run
on a shared machine.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| 20 nodes, 2 MiB buckets: 0.18 bytes moved per byte | Scans of a tail pass through each bucket as it ages, so each looked worth moving for a second | Only reads beyond 10 a second pay for a copy; a split resets the read rate | 0.032 |
| The same: data max/mean stuck at 1.24-1.29 | The fullest nodes follow a hot tail, which does not rotate | Cold buckets move once rotation has failed for 15 s; rotation starts at 1.08 | 1.10-1.12, and 0.026 moved |
| 100 nodes, 50,000 inserts/s: 205 handoffs in 51 s, 5.8% of scans forwarded | Tails of 20 writes/s moved; so did the remnant below a cut, again and again, as its samples were still recent | Parts of at least 70, a wider margin under light load, and remnants held for 10 s (together) | 56 handoffs, 3.6% |
| 200 nodes, 32 KiB buckets: the busiest tails moved every 2 s; 0.21 moved | Their reads counted for the node but not for the tail, so any other node looked 7% better | A large part must gain half its own load, and stays for 10 s | 0.082 |
| 1,000 nodes on one slow disk founded about 240 surplus groups | Nodes took foundings in progress for a shortage | The wait restarts while the count is rising | See [one-machine-results.md](one-machine-results.md#cost-per-node) |

The second 100-node run had a worse scan p99 (215 against 45 ms in the largest class). The machine's load
average was about 150 then, and we did not repeat it.

`LoadSpreadsFromOneBucketAndThenStaysInPlace` made exactly 17 handoffs, one per group, and none in steady
state, for all 40 seeds (before the last three rows).

Moving a hot route's history away from its tail on purpose was the first row's behavior, and it cost
twice the budget for moved bytes. Rotation and a preload in key order separate them for nothing.

## A young file on 600 nodes

At 18,000 inserts/s into 32 KiB buckets, 600 processes moved 0.22 bytes per byte, and disk max/mean was 1.9 to 3.6.
Simulating 600 nodes takes three times real time. 100 nodes at 3,000 inserts/s with Zipf 1.35 have the same rate per
node, a busiest route of about 10 times a node's share instead of 16, and the same symptoms. One seed each, seconds 200
to about 300 or 340; balance is the median and maximum of the samples.

| Variant | Moved | Data max/mean | Disk max/mean |
|---|---|---|---|
| Before | 0.23 | 1.39, 1.46 | 1.75, 1.92 |
| **Obsolete files deleted at once** (all later rows too) | 0.23 | 1.36, 1.56 | 1.35, 1.59 |
| Cold buckets move from 1.15 instead of 1.08 | 0.24 | 1.40, 1.53 | 1.35, 1.60 |
| That, and a shorter backoff | 0.25 | 1.40, 1.49 | 1.40, 1.71 |
| 1.15, and rotation counts as failed after 40 s instead of 15 | 0.21 | 1.36, 1.54 | 1.37, 1.44 |
| That, and rotation starts at the mean | 0.23 | 1.38, 1.55 | 1.40, 1.53 |
| 1.15, 40 s, and 200 sampled targets instead of 48 | 0.19 | 1.36, 1.55 | 1.38, 1.49 |
| Urgent rotation, with the old thresholds | 0.061 | 1.22, 1.28 | 1.28, 1.40 |
| **Urgent only above 1 MiB per stay; no rebalancing within 10 s of a split** | 0.051 | 1.22, 1.27 | 1.23, 1.37 |
| That, with 30 s instead of 60 for writes to even out an excess | 0.086 | 1.21, 1.29 | 1.27, 1.41 |

- **Thresholds were the wrong lever.** Rebalancing was 79% of the moved bytes, so we tried five ways to delay it. But a
  tail stayed for 13 s, which put its nodes above any threshold, while moving it costs 50 KB, or 2% of what it wrote
  there. It now leaves after as little as 2 s, but only while the file is so small that a stay exceeds the margin.
  With 32 MiB buckets the margin is at least 96 MiB, so tails below the hot limit never qualify.
- **Disk use was not placement's fault.** A store of 1 MB is compacted whole, and the old files waited up to 5 s for a
  checkpoint and 1 s for deletion. Among 3,600 replicas, some were always counted twice. The first version of the fix
  checkpointed at every tick while a reader pinned such files; a review found that, and it has a test.
- **Rebalancing took each bucket just as it split off a tail** in a nearly empty cluster, 122 handoffs for 134 splits,
  and thus out from under the tail's scans.

## What the fullest disks held

Disk max/mean still exceeded 1.5 in 3 of 20 samples. Sampling every node each second showed two kinds of outlier.

- **Spikes.** A node with 1.1 times the mean data went from 1,092 to 1,704 KB and back to 1,136. Its largest store was half of its data, in one
  file, and one job rewrote it whole. The old file lives for only about a tick, but some of 3,600 replicas are always in that tick. Deleting sooner
  would make spikes rarer, not lower. A store under 8 MiB now has files and jobs of a sixteenth of its size.
- **Creep.** The fullest node grew at 1.1 times the mean rate, in tails too small to rotate, yet was allowed a minute of the others' writes to fall
  back, which it never would.

Real processes at 30 inserts/s per node, 32 KiB buckets, one run each on a busy machine. Balance is the median and maximum.

| Variant | Nodes, seconds | Moved | Data max/mean | Disk max/mean |
|---|---|---|---|---|
| Before | 150, 200 to 250 | 0.049 | 1.29, 1.34 | 1.31, 1.66 |
| No allowance unless the node falls back or the group rotates | 150, 200 to 264 | 0.14 | 1.16, 1.19 | 1.30, 1.48 |
| That, and steps of at least 64 KiB | 150, 200 to 300 | 0.10 | 1.15, 1.21 | 1.26, 1.37 |
| Only the steps | 300, 270 to 360 | 0.045 | 1.26, 1.27 | 1.31, 1.45 |
| **The steps; 15 s for a node under 180 writes/s; smaller rounds** | 300, 270 to 370 | 0.041 | 1.21, 1.25 | 1.32, 1.43 |
| The steps, under `scatter` | 100, 270 to 350 | 0.93 | 1.06, 1.08 | 1.14, 1.23 |

Removing the allowance also failed `HotTailRotatesToBalanceData` (0.22 moved), because the idle groups of a hot tail's node gave data away
before the tail did. The steps did not change the bytes compacted (3.7 per byte flushed before, 3.8 after), but checkpoints rose from 0.27
to 0.42 per node and second. The least step was then halved to 32 KiB; the last section has the result at 600 nodes.
A review found that steps of highly compressible tables made files so small that they were rewritten without end. Rewrites that are not urgent are
therefore not divided.

## Disks of different sizes

Data in proportion to capacity was rejected on paper: a disk ten times as large would take ten times the
writes, on the same CPU, while all disks are nearly empty. Instead a node's bytes count more once its free
fraction falls behind the cluster's. Starting at half the mean free fraction was too late in the
simulator, because a compaction then reached the reserve; it now starts at three quarters.

## Measurements of versions 0.2.0 to 0.4.0

Real processes of version 0.2.0 on one 32-vCPU machine, from an empty file to at least 100 buckets per node, under checked
scans. One run each. Balance is the range of the last three samples under load, and moved bytes are of the
second half. No request failed.

| Nodes, buckets | Policy | Bytes moved per byte ingested | Data max/mean | Disk max/mean | Disk after an idle minute |
|---|---|---|---|---|---|
| 12, 32 MiB | `balanced` | 0.077 | 1.12-1.13 | 1.15-1.23 | |
| 12, 32 MiB | `scatter` | 0.81 | 1.04-1.07 | 1.07-1.09 | |
| 20, 2 MiB | `balanced` | 0.075 | 1.11-1.17 | 1.26-1.31 | |
| 20, 2 MiB | `balanced`, `load-split median` | 0.26 | 1.11-1.15 | 1.26-1.34 | |
| 20, 2 MiB | `scatter` | 0.85 | 1.04-1.07 | 1.12-1.37 | |

    bench/placement.py --nodes 12 --seconds 200 --insert-rate 220000 --batch 2000 --writers 8 \
        --scan-rate 30 --memory-limit 1GiB [--set placement scatter]
    bench/placement.py --directory /dev/shm --nodes 20 --seconds 90 --insert-rate 60000 --batch 1000 \
        --writers 10 --routes 1000 --memory-limit 128MiB --set bucket-capacity 2MiB

100 nodes ran for 120 s at 4,000 inserts/s, and 200 nodes for 160 s at 8,000.

600 processes on 24 cores, with the load generator on 8 others (`bench/scale.sh /dev/shm disk`). The file has 32 KiB buckets under `balanced`, starts
empty, and takes 20,000 unbatched inserts and 20 scans a second for 330 s. There is one run per commit. That of 07ab5e1
saturated the machine until shortly before its last stage, and failed 1.5% of the inserts of its second half. Balance is the median and maximum of the samples.

| Commit | Buckets per node, each with three replicas | Samples | Bytes moved per byte ingested | Data max/mean | Disk max/mean |
|---|---|---|---|---|---|
| 07ab5e1 | 44 to 115 | 56 | 0.122 | 1.30, 1.59 | 1.45, 1.80 |
| | 100 to 115 | 16 | 0.061 | 1.21, 1.29 | 1.33, **1.52** |
| e531b30 | 55 to 115 | 73 | 0.095 | 1.28, 1.37 | 1.36, 1.49 |
| | 101 to 115 | 19 | 0.059 | 1.23, 1.25 | 1.28, 1.37 |

The targets, 0.1 and 1.5, apply from 100 buckets per node. On 12 saturated cores, with batched inserts of which some were refused, that stage moved
0.13. Under `scatter`, 100 nodes had a disk max/mean of 1.14, and at most 1.23 (951e69e). With 1 MiB buckets, 600 nodes had at most 1.21 just after a
preload of 70 million records, and still moved 0.21 (4fffd63).

Growth from 3 to 200 nodes and the drain of 197 of them at once, under 1,000 unbatched inserts/s, failed no request (e531b30, eight cores). The
drain took 19 s, and scan p99 in the last minute was 26 ms in the largest class:

    bench/placement.py --directory /dev/shm --nodes 3 --added-nodes 197 --drained-nodes 197 --seconds 120 \
        --preload 400000 --insert-rate 1000 --writers 10 --scan-rate 10 --set bucket-capacity 256KiB

In an earlier growth from 3 to 100 nodes with 3 million records, data max/mean fell to 1.25 within 40 s.
