# What the fixes of 0.6.0 cost in speed

Each bug's file states its cost in availability. These runs compare 095b997 (0.5.0) with 6944446, alternately and three times each,
on a 32-core AMD EPYC virtual machine:

    bench/full_load.py --percents 100 --start-delay-seconds 2 --seconds 15 --warmup-seconds 17
    bench/insert_cost.py --seconds 4 --client-cores 18 --scenarios saturated batched

| Median (range) | 0.5.0 | 6944446 |
|---|---|---|
| Full load: p99 of scans of up to 100 records, ms | 13.2 (11.9-30.9) | 14.3 (12.7-14.5) |
| Full load: p99 of scans of over 40,000 records, ms | 34.1 (31.5-79.8) | 38.4 (34.7-43.2) |
| Full load: p99 of inserts, ms | 295 (139-778) | 307 (278-374) |
| Saturated single inserts per second | 122,356 (111,990-151,547) | 135,301 (126,771-160,776) |
| Their server CPU time, µs each | 28.5 (26.8-31.8) | 28.2 (26.3-32.7) |
| Their p99, ms | 88 (74-136) | 94 (64-94) |
| Batched inserts per second | 701,675 (646,425-736,700) | 731,525 (614,150-761,125) |

No request failed. The host was contended during the first run of 0.5.0. Every pair of ranges overlaps, so these runs exclude only a large cost.

An earlier comparison, with 5dbfb72 on a quieter host, found saturated single inserts 7% slower (143,266 against 133,170 a second), with ranges
that did not overlap. Neither this comparison nor one with d992b13 confirmed that.
