# What the fixes of 0.6.0 cost in speed

Each bug's file states its cost in availability, and [CHANGELOG.md](../CHANGELOG.md) lists the waits and refusals that operators meet.
These runs compare 095b997 (0.5.0) with 30baed8, which has the last change to the programs, alternately and three times each, on a 32-core AMD EPYC virtual machine:

    bench/full_load.py --percents 100 --start-delay-seconds 2 --seconds 15 --warmup-seconds 17
    bench/insert_cost.py --seconds 4 --client-cores 18 --scenarios saturated batched

| Median (range) | 0.5.0 | 0.6.0 |
|---|---|---|
| Full load: p99 of scans of up to 100 records, ms | 12.9 (12.7-13.2) | 15.1 (14.3-15.4) |
| Full load: p99 of scans of over 40,000 records, ms | 36.9 (36.1-37.6) | 42.4 (36.1-44.1) |
| Full load: p50 of inserts, ms | 49 (42-50) | 94 (63-97) |
| Full load: p99 of inserts, ms | 191 (153-224) | 339 (262-413) |
| Saturated single inserts per second | 150,792 (144,828-163,058) | 144,473 (141,790-162,960) |
| Their server CPU time, µs each | 27.2 (27.2-30.0) | 29.1 (28.3-29.8) |
| Their p99, ms | 105 (67-110) | 71 (67-95) |
| Batched inserts per second | 725,625 (592,375-744,275) | 642,700 (587,750-726,875) |

No request failed, and both versions carried the full load of 300,000 inserts a second with a scan p99 under 50 ms. **At that load 0.6.0 was slower:** the ranges of its
insert latency and of its small scans do not overlap with those of 0.5.0. The cause was not traced. The virtual CPUs waited for the host for 12 to 24 s in each run of 0.6.0, and for 4 to 5 s in each of 0.5.0,
so contention may explain a part.

Of three earlier comparisons with development builds, one found saturated single inserts 7% slower (5dbfb72: 143,266 against 133,170 a second), with ranges
that did not overlap. In the latest of them (6944446) all ranges overlapped.
