# 256 bulk loaders on limited links

## Problem

With 0.4.0, 256 loaders on links of 200 Mbit/s stored 13% to 72% of what four did. The target is 90%, and no failed request. The final
[credit rules](load-control.md#256-loaders) had been compared with it only in the model. On real servers, loaders still had records refused
as `overloaded`, and we did not know whether that was inevitable or unfairness among clients.

## Goodput

`bench/bulk_loaders.py`: three empty nodes in network namespaces, MTU 1500. Each receives through an `htb` class of 200 Mbit/s with a `bfifo` of 200 ms. A loader keeps
nine batches of 500 records pending, with a timeout of 2 s, and resends failures. A run stores 4 million records, which a scan then counts. The runs alternate.
The 32-core machine had a load average of 45 to 80.

| Build | 4 loaders, thousand records/s | 256 loaders | Ratio of the medians; worst pair |
|---|---|---|---|
| 81ea8a4 | 105.4, 105.4, 106.1 | 94.7, 101.4, 98.9 | 94%; 89.8% |
| With [paced starts](batch-admission.md#many-small-calls) | 103.7, 104.4, 105.8 | 97.8, 94.2, 101.4 | 94%; 90.2% |
| The same with `--limit-egress`, one pair | 93.7 | 93.9 | 100% |

Four loaders resent nothing. 256 resent 11.6 to 14.0 million records as `overloaded`, up to 48,166 as `unavailable` and up to 306 as `outcome_unknown`.
In a traced run, every `overloaded` record was unsent, and the `unavailable` ones had expired after a misdirection.

**The first run stored only 44%.** `rpstore bench` put all loaders on two I/O threads, its default. That is 576,000 records per thread, against a
[bound of 262,144](batch-admission.md). The excess was refused at once and generated again 20 ms later, 535 million records in all, and each refused record
allocated a copy of the error message on the I/O thread. The message now fits a string's inline buffer. That alternately stored 72,000 and 81,000 records/s, against 44,000 and 35,000.
Regenerating the records still takes eight cores. Independent loaders share no thread, so the script uses 16.

## Which refusals are inevitable

A closed loop keeps N = loaders x 4,500 records pending. By Little's law they wait N / R on average at a goodput of R. A batch is refused once less than the
stall threshold, 250 ms or more, is left of its timeout T. So no order of service avoids refusals unless N / R < T - 0.25 s.

| Servers | Loaders | N | R, records/s | N / R | T - 0.25 s | Resent per 100 stored |
|---|---|---|---|---|---|---|
| 3, limited links | 4 | 18,000 | 105,000 | 0.17 s | 1.75 s | 0 |
| | 16 | 72,000 | 105,000 | 0.68 s | 1.75 s | 0.05 |
| | 24 | 108,000 | 103,000 | 1.05 s | 1.75 s | 3.0 |
| | 32 | 144,000 | 106,000 | 1.36 s | 1.75 s | 5.7 |
| | 48 | 216,000 | 99,000 | **2.2 s** | 1.75 s | 24 |
| | 256 | 1,152,000 | 99,000 | **11.6 s** | 1.75 s | 291 to 351 |
| | 256 | 1,152,000 | 94,000 | 12.3 s | 19.75 s | 1.2, 9.6 |
| [60 real ones](fleet-measurements.md) | 256 | 1,152,000 | 1,900,000 | 0.6 s | 4.75 s | 0.24 |
| 450 real ones | 256 | 1,152,000 | 7,500,000 | 0.15 s | 4.75 s | 0.04 |

On three nodes, 256 loaders would need 658,000 records/s, six times what the links carry. Refusals are inevitable there. **On the real servers the mean
does not explain them,** and neither does it from 16 to 32 loaders.

## The others come from unequal leaders

The inequality must hold for each leader's own queue. A temporary build logged every requested credit with the age of the write that it served.

| 256 loaders, timeout 20 s, seconds 20 to 22 | Node 0 | Node 1 | Node 2 |
|---|---|---|---|
| Granted, MB/s | 9.9 | 5.5 | 9.2 |
| Waiting clients | 252 | 192 | 44 |
| Age at the grant: p10, median, p90, in s | 17.8, 18.5, 19.6 | 7.6, 8.0, 8.4 | 0.3, 0.8, 7.8 |

At the slowest leader all clients waited equally long, but the leaders' medians differed by a factor of 24. All of that run's refusals came in the four seconds in which node 0's median
exceeded 18 s. With 24 loaders, each client was granted 20.4 to 22.9 thousand KiB in 24 s (Jain's index 0.999), and 73% of the refusals came in the
first 4 s, when the file had just left its first leader. With 256 loaders and 2 s, the least served client still got 46% of the median (index 0.86).

An empty file is the extreme case: one leader has the whole queue. At 105,000 records/s it stores 500,000 in 4.75 s, under half
of N, so the rest is refused unless handoffs take it away in time. The real servers refused 120,667 of 50 million records and 137,750 of 375 million: 10% and 12% of N,
whatever the length of the load. That suggests the start, but we have no timeline of those refusals.

## Decision

The credit rules stay. Serving the oldest write first already minimizes the longest wait at a leader, so no other order among clients would help. Two changes might, and
neither was built: [counting the bytes that wait for credits as load](placement-under-saturation.md#256-loaders), and dividing an empty file before a load.
