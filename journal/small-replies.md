# The bytes of a small scan

## Problem

A scan of 100 records needs 5 KB. It was sent a whole block or two of every run, and the records of memtables uncompressed. That had been chosen on loopback,
where [cutting a result cost more than sending it](scan-latency.md). Between machines the smaller replies had the lower p99, and a reply above about 14 KB needs
a second round trip once an idle connection has returned to its initial congestion window.

## Decision

A server cuts a whole scan's result if its blocks exceed 10 KiB and its records are at most 64 KiB. Cut results and parts of memtable leaves are compressed from 4 KiB,
except for a single key. Cutting also verifies the blocks' checksums.

Three nodes, 100 routes, 20,000 inserts/s with late records; one run of 5 s for each cell, both versions at the same time.

| Scan | Bytes per record, 0.6.0 | Now | p50 in ms, 0.6.0 | Now |
|---|---|---|---|---|
| 100 records of a tail | 443 | 56 | 2.8 | 2.8 |
| 100 of history | 295 | 56 | 1.9 | 1.8 |
| 300 of a tail | 197 | 68 | 3.0 | 3.3 |
| 1,000 | 79 | 74 | 3.4 | 3.3 |
| 5,000 | 55 | 54 | 5.5 | 4.7 |
| 50,000 | 55 | 53 | 28 | 28 |

The machine was busy, so only the bytes are resolved. From the codec's speed, a cut costs the server about 0.05 to 0.15 ms. A scan over many tiny buckets pays for
compression in each of them, about 250 ns per record, and sends under a third of the bytes.

## Not done

Larger results could have the edge blocks of each run cut. That would save at most 30% of a scan of 1,000 records, and 7% of one of 50,000, whose stripes
repeat the blocks of sparse runs. At 200 MB/s those bytes take 0.1 and 0.9 ms, about as long as the estimate for encoding the edges again.
