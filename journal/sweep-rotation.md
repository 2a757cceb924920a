# Even nodes after a bulk load

## Problem

A load in key order [left the fullest node at two to three times the mean](bugs/bulk-load-leaves-long-rebalancing.md), and `restore` and a sorted `import` left nearly everything in one group.
Five minutes after its preload, [the fleet](fleet-of-0.7.0.md#the-real-size-on-408-servers) made 967 handoffs a minute. All figures below are model-run.

## Causes and changes

| Cause | Change |
|---|---|
| A sweep was cut at the upper quartile of a sample that spans up to 8 s, and the range ended after 0.25 or 1 s of records of 200 bytes. It mostly ended below the insertion point | It is cut at the newest key, and the node measures its bytes per write |
| A range stayed for 10 or 2 s, a division blocked other moves for 3 s, and refusals backed off to 4 s. One stream writes 200 MB in each | Where 2 s overshoot the margin, a sweep stays for 0.5 s, and nothing else delays it |
| The workers of a restore take their next parts from above the highest sweep | That one moves first |
| A busy node refused rotations, and a bulk load makes every node busy | It takes an urgent rotation of a sweep |
| Copying moved 32 MiB per group in 3 s | Without reads, a round of up to 512 MiB follows each load sample. With reads, a round is 1/256 of a node's data, or 32 MiB |
| A rotation that had been due for 15 s counted as failed, and copying then began at 1.08 times the mean. At 41 GB per node and 1,500 writes a second, the excess changes by 0.01% in that time | A rotation waits until the node has grown by about 0.2%, or for 5 minutes at most, with a spread of ±50%. It can fail only where that takes under 15 s |

The last row is our explanation of the fleet's handoffs, by arithmetic and by the model below: 0.7.0 ends that load at only 1.08 to 1.16 times the mean, which leaves an idle cluster nearly at rest. The first live writes then make every node above 1.08 rotate, and copy 15 s later.

## Real processes

Eight cores, 8 MiB buckets, one run per figure. The changes were measured together, with the factor of 1.5 of the next section.

| Load | Fullest node / mean at the end: before | After | Last handoff after the end: before | After | Seconds of loading: before | After |
|---|---|---|---|---|---|---|
| 12 clients, values of 16 KiB, 3 GB on each of 24 nodes | 1.74 | 1.10; 1.18 | Still 1.58 and moving after 20 s | Within 5 s | 19.9 | 15.4; 15.4 |
| `bench --preload` in 128 streams, 1.8 GB on each of 24 | 1.25 | 1.08 | Within 10 s | None | 18.5 | 18.8 |
| `restore`, 760 MB on each of 12 | 3.40 | **1.60** | Still 1.46 after 15 s | Within 15 s, at 1.18 | 12.8 | 8.9 |
| Sorted `import`, likewise | 3.94 | 1.23 | Still 1.46 after 15 s | Within 10 s, at 1.14 | 14.6 | 13.4 |

The restore lasts only a few reaction times: one second of it is half of a node's final share. Without the second and third change, it ended at 2.33, and the import at 1.43.

With the final rules, on a busy machine, the first load ended at 1.09 and made no handoff from 30 to 60 s later. A preload of 1.3 GB per node ended at 1.08 and made none afterwards.
Its fullest *disk* had 1.17 times the mean at the end, and 1.09 once idle. Disk use after a growth, which [lags the data](placement.md#open), was not measured again.

## Many nodes

`BulkLoadTest` runs the real decisions on a model that stores no records. It has machines that differ twofold, late gossip and closed-loop streams. It lacks the forecast of moves, the division and leadership transfers, and copying costs it no CPU time.
150 nodes, 1,620 streams of at most 13,000 records a second, 20 GB per node; seeds 1 and 2:

| A congested node gives away a sweep that arrived under 10 s ago | Seconds | Fullest / mean | Handoffs, thousands | Copied share of the data, % |
|---|---|---|---|---|
| 0.7.0 | 347; 356 | 1.16; 1.13 | 10.6; 8.8 | 6.2; 5.4 |
| Above 1.5 times the mean load | 428; 401 | 1.10; 1.09 | 28; 46 | 8.9; 8.9 |
| **Above twice the mean** | 374; 372 | 1.09; 1.09 | 6.7; 7.0 | 7.5; 6.6 |
| That, with 30 s instead of 10 | 394; 388 | 1.09; 1.09 | 6.1; 6.1 | 7.3; 7.1 |

**What failed.** Once load transfers really moved sweeps, the fastest nodes, which a closed loop always congests, gave them away as fast as they arrived: 30,000 to 61,000 times on 48 nodes. Hence the rule of this table.
Moving no sweep for load at all made the load 17 to 37% longer than in 0.7.0. Keeping urgent load transfers off full nodes, and letting busy nodes take every rotation of a sweep, together cost about 6%, and were dropped.

## Cost

The model's load takes 6% longer. A short load makes more handoffs: 370 instead of 84 for the preload above. A cluster that grows while it has writes but no reads copies at full speed, as a drain does.
