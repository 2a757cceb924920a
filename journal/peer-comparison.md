# Comparing with other databases

## Problem

The five systems had never run together on an idle machine, and the peers had fewer writers than rpstore.

## Writer counts

One closed loop of 3 s per count, on ten reserved cores of a busy machine. Thousands of inserts/s, with the writer count
in parentheses:

| System | Unbatched | Batches of 100 | Counts kept |
|---|---|---|---|
| PostgreSQL | 5.7 (32), 6.3 (64), 7.1 (128), 6.9 (256), 6.9 (512), 5.5 (1,024) | 90 (8), 83 (16), 74 (32), 74 (64), 67 (128) | 64, 256; 8, 32 |
| MongoDB | 3.2 (64), 2.6 (128), 3.0 (256), 3.0 (512), 3.2 (1,024) | 29 (8), 38 (32), 28 (128) | 64, 256; 8, 32 |
| etcd | 10.9 (256), 9.6 (512), 8.8 (1,024), 8.2 (2,048), 6.3 (4,096) | 23 (8), 27 (32), 25 (128), 24 (512) | 256, 1,024; 32, 128 |

No peer gained from thousands of writers. Each of their writers is a thread, and the generator had only four cores here.

## Corrections

- The first insert phase also loaded 300,000 records, whose CPU time was charged to its inserts. That favored rpstore
  whenever this phase was a peer's fastest: MongoDB's 1,763 µs per insert became 392 µs in the next comparison.
- rpstore ran with two event loops on its two cores. The default of one carried more inserts (147,000/s against 105,000/s
  on a busy machine), so it now runs with that. The effect on scans is unresolved.

## The ratios depend on the host

The run at 3e87114 had its virtual machine to itself, but a halted virtual CPU woke up slowly there
(journal/scan-timeline.md). That cost PostgreSQL more than rpstore. An earlier run on a quieter host (7c12ab4, 2 million
records, without MongoDB and etcd):

| Measure | rpstore | Best PostgreSQL | Advantage | Advantage in the later run |
|---|---|---|---|---|
| 50,000-record p99, ms | 11.7 | 101 | 8.7x | 10.4x |
| 5,000-record p99, ms | 3.4 | 11.7 | 3.4x | 7.1x |
| 100-record p99, ms | 0.84 | 0.79 | 0.94x | 0.89x |
| CPU per scanned record, ns | 66 | 699 | 10.7x | 9.4x |
| Unbatched inserts/s; µs each | 160,976; 31 | 13,675; 177 | 11.8x; 5.7x | 11.8x; 5.05x |
| Batched inserts/s; µs each | 632,983; 9.4 | 164,550; 17.7 | 3.9x; 1.9x | 8.2x; 4.2x |

So most of the rise in the 5,000-record and batched ratios comes from a slower PostgreSQL, not from a faster rpstore.

A third run, at e531b30, is the one in [one-machine-results.md](one-machine-results.md). Between the second and the third, rpstore's CPU time per scanned
record fell from 69 to 59 ns and its 50,000-record p99 from 13.4 to 8.4 ms. Its unbatched insert did not improve (37.7 to 38.6 µs).
That ratio rose from 5.05x to 6.5x only because etcd was slower (190 to 290 µs).
