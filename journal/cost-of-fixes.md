# What the fixes of 0.6.0 cost in speed

Each bug's file states its cost in availability. These runs compare 095b997 (0.5.0) with 5dbfb72, alternately and three times each,
on an otherwise idle 32-core AMD EPYC virtual machine:

    bench/full_load.py --percents 100 --start-delay-seconds 2 --seconds 15 --warmup-seconds 17
    bench/insert_cost.py --seconds 4 --client-cores 18 --scenarios saturated batched

| Median (range) | 0.5.0 | 5dbfb72 |
|---|---|---|
| Full load: p99 of scans of up to 100 records, ms | 18.1 (13.7-23.4) | 14.3 (13.4-20.4) |
| Full load: p99 of scans of over 40,000 records, ms | 57.0 (38.4-86.4) | 49.6 (36.1-60.5) |
| Full load: p99 of inserts, ms | 367 (207-1,382) | 374 (267-859) |
| Saturated single inserts per second | 143,266 (141,466-151,452) | 133,170 (130,379-139,701) |
| Their server CPU time, µs each | 28.8 (26.0-29.3) | 30.8 (29.1-30.8) |
| Their p99, ms | 83 (81-86) | 95 (86-99) |
| Batched inserts per second | 700,775 (697,125-715,775) | 733,175 (679,700-770,575) |

The full load shows no difference beyond the spread of the runs; one run of 0.5.0 refused 20,648 inserts at a busy client.
Saturated single inserts are 7% slower, and the ranges do not overlap. Which fix causes that was not isolated.
