# What the fixes of 0.6.0 cost in speed

Each bug's file states its cost in availability. These runs compare 095b997 (0.5.0) with d992b13, alternately and three times each,
on a 32-core AMD EPYC virtual machine:

    bench/full_load.py --percents 100 --start-delay-seconds 2 --seconds 15 --warmup-seconds 17
    bench/insert_cost.py --seconds 4 --client-cores 18 --scenarios saturated batched

| Median (range) | 0.5.0 | d992b13 |
|---|---|---|
| Full load: p99 of scans of up to 100 records, ms | 16.4 (15.7-66.8) | 17.7 (16.1-18.4) |
| Full load: p99 of scans of over 40,000 records, ms | 51.6 (51.6-128.4) | 49.6 (46.8-60.5) |
| Full load: p99 of inserts, ms | 397 (374 to failed) | 578 (447-1,068) |
| Saturated single inserts per second | 141,360 (122,860-145,246) | 138,837 (118,303-158,150) |
| Their server CPU time, µs each | 28.6 (28.1-33.4) | 29.9 (28.7-31.7) |
| Their p99, ms | 85 (74-114) | 105 (62-119) |
| Batched inserts per second | 667,375 (652,000-824,800) | 647,075 (590,225-735,450) |

The host was contended during the first run of each commit, in which 232,421 and 3,941 requests of the full load failed; none failed in the others.
Every pair of ranges overlaps, so these runs exclude only a large cost. In the two uncontended pairs, the full load's insert p99 was 13% and 55% higher.

An earlier comparison, with 5dbfb72 on a quieter host, found saturated single inserts 7% slower (143,266 against 133,170 a second), with ranges
that did not overlap. Which fix causes that was not isolated.
