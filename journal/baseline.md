# The baseline and the distance to the roofline

## Problem

The tag `baseline` (4db906d) marks the first version that worked end to end. Every later change was judged on a machine
with a load average of 20 to 200, so neither the total gain nor the capacity was known.

## Baseline against 0b66fea

`bench/full_load.py --step-seconds 6`, with `RPSTORE_BINARY` naming each build: 16 one-core nodes on an otherwise idle
32-vCPU AMD EPYC VM, three alternating runs each. The table is the 50% step: 150,000 inserts/s and 1,000 scans/s.

| | 4db906d | 0b66fea |
|---|---|---|
| Successful inserts/s, including backlog from the warm-up | 100,039; 139,032; 108,234 | 168,568; 158,078; 142,850 |
| Failed requests of about 906,000 | 330,999; 118,399; 277,843 | 2,518; 52,183; 124,528 |
| Insert p50, ms | 1,227; 319; 987 | 35; 930; 42 |
| Scan of 1-100 records, p50, ms | 85; 38; 25 | 20; 38; 17 |
| Scan of 40,001-50,000 records, p50, ms | 389; 199; 1,203 | 81; 110; 121 |
| Server cores used | 15.0; 15.5; 15.3 | 15.3; 14.8; 15.3 |

Both are saturated. The comparison favours 0b66fea: to save time the baseline ran `--percents 50 100`, so its placement
had no 25% step to adapt in. At 100% both collapse; in one shard report of each, 98% and 94% of the inserts failed. The
baseline was not measured below saturation, nor for failover, threads, TLS or the single tail.

## Rooflines

Measured figures are from [the one-machine results](one-machine-results.md). Floors are sums of component measurements
from the [insert path](insert-path.md), [storage](storage-engine.md) and [block layout](block-layout.md) entries.

| Path | Floor | Measured | Gap |
|---|---|---|---|
| Unbatched insert, one route | 21 µs: 11.5 for the request and reply, and 3 of storage on each of three replicas | 30 µs | 1.4x |
| Unbatched insert, three nodes with two loops each | 21 µs | 63 µs | 3x |
| One route's rate | 85,000/s if one thread receives and replies | 68,400/s, with a second thread for replies | 1.25x or more |
| Batched insert | 9 µs of storage | 17.5 µs | 1.9x |
| 50,000-record scan, median | 4.3 ms of decoding at 85 ns a record; 1.9 ms without compression | 7.3 ms | 1.7x |
| Server CPU per scanned record | 8 ns of storage, plus sending about 50 bytes (not measured by itself) | 106 ns | Under 13x |
| 16 nodes at 20% of the load | 1.5 cores: 60,000 inserts at 21 µs, and 1.84 million scanned records at 106 ns | 10.9 cores | 7x |
| Write stall after a kill | 5-11 ms of protocol | 67-109 ms | About 10x |
| Write stall after a pause | 253-353 ms of election timeout | 360-557 ms | About 1.5x |

## The wrong guess

The expectation was that the cost per insert on three nodes would carry over to 16, where 300,000 inserts/s need it to
be 50 µs or less. It does not. Server cores divided by the insert rate, scans included, are 267 µs at 10% of the load,
182 µs at 20% and about 100 µs at saturation. Four loops per node show the same trend: 38 µs against 13.5 µs with one.

The likely cause, not yet confirmed by a profile of 16 nodes, is the fixed cost of a replication round: three syncs at
85 µs of CPU each, and four messages. With a round every millisecond, 60,000 inserts/s over 32 groups is two inserts a
round, or about 150 µs each. All tuning was done on three nodes, where rounds are large. The next experiments are longer
pacing as a node's CPU use rises, and fewer groups per node.

Overload is the second open problem. At 75% the servers use all 16 cores and complete 49,000-119,000 inserts/s, against
143,000-169,000 at 50%.
