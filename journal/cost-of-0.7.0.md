# What the fixes of 0.7.0 cost in speed

**Inserts are slower near the load generator's saturation; scans showed no consistent difference.** Under the same host contention, 0.7.0 had a median of 5% more insert p50 and 27% more insert p99
than 0.6.0 (f933009). Its clients used 2% more CPU time, and its servers about the same. Nothing was changed in response.

All times are in ms, from 32-core AMD EPYC virtual machines. "Wait" is the seconds for which the virtual CPUs waited for the host in a run. "Scan" is the class of over 40,000 records.
A pair of values is 0.6.0 / 0.7.0, and rows are in run order.

## Alternating runs

The first comparison, with 47b826f8, raised the question: the ranges of the insert p99 do not overlap, and contention cannot explain the last pair.

    bench/full_load.py --percents 100 --start-delay-seconds 2 --seconds 15 --warmup-seconds 17

| Wait | Insert p50 | Insert p99 | Scan p99 | Server cores | Client cores of 16 | Failed inserts |
|---|---|---|---|---|---|---|
| 12 / 70 | 80 / 180 | 367 / 691 | 51.6 / 51.6 | 12.0 / 11.3 | 15.0 / 14.6 | 0 / 1,227 |
| 36 / 32 | 136 / 119 | 413 / 456 | 46.8 / 40.7 | 11.5 / 11.6 | 14.7 / 15.0 | 0 / 0 |
| 11 / 31 | 71 / 145 | 219 / 430 | 36.9 / 48.7 | 11.7 / 11.7 | 14.9 / 14.9 | 0 / 0 |
| 10 / 6 | 74 / 68 | 278 / 590 | 39.9 / 57.0 | 11.7 / 11.8 | 14.8 / 15.0 | 0 / 0 |

The second, with 4041116c, added a step at which the clients have slack. It settled nothing, because the host was far more contended. The first run of 0.6.0 aborted, since its
load generator missed the start time of the second step. An infinite p99 means that over 1% of the inserts failed.

    bench/full_load.py --percents 75 100 --start-delay-seconds 2 --step-seconds 8 --seconds 10 --warmup-seconds 16

| Load | Wait, both steps | Insert p50 | Insert p99 | Scan p99 | Server cores | Client cores | Failed requests |
|---|---|---|---|---|---|---|---|
| 75% | 220 / 649 | - / 514 | - / inf | - / 191 | - / 8.1 | - / 11.5 | - / 37,855 |
| 75% | 673 / 361 | 894 / 63 | inf / 567 | 187 / 86 | 7.2 / 9.5 | 10.7 / 12.4 | 147,966 / 0 |
| 75% | 29 / 76 | 32 / 35 | 53 / 77 | 22 / 30 | 8.9 / 9.4 | 11.8 / 12.7 | 0 / 0 |
| 75% | 117 / 131 | 35 / 42 | 63 / 110 | 25 / 26 | 9.3 / 9.7 | 12.4 / 12.9 | 0 / 0 |
| 100% | 220 / 649 | - / 2,267 | - / inf | - / 228 | - / 7.6 | - / 11.0 | - / 1,189,425 |
| 100% | 673 / 361 | 1,438 / 360 | inf / inf | 183 / 68 | 8.3 / 11.1 | 11.9 / 14.7 | 903,490 / 51,031 |
| 100% | 29 / 76 | 191 / 228 | 545 / 1,134 | 50 / 55 | 11.8 / 12.0 | 14.6 / 15.1 | 0 / 1,963 |
| 100% | 117 / 131 | 313 / 237 | inf / 1,134 | 94 / 68 | 11.5 / 11.6 | 14.8 / 15.0 | 58,527 / 0 |

Under contention both versions refuse inserts with "I/O thread busy", which comes from the client's own queue.

## Simultaneous runs

Contention changes from minute to minute, so alternating does not cancel it. Here 0.6.0 and 4041116c ran at the same time, each on 16 cores (`taskset -c 0-15` or `16-31`),
and exchanged halves after each run. They shared the disk. The load per core is 80% of the full load's, and no request failed.

    bench/full_load.py --nodes 8 --client-cores 8 --shards 3 --percents 40 --preload 2500000 --start-delay-seconds 4 --seconds 13 --warmup-seconds 16

| Wait | Insert p50 | Insert p99 | Scan p99 | Server cores | Client cores of 8 |
|---|---|---|---|---|---|
| 8 | 39.9 / 39.9 | 99 / 116 | 32.7 / 34.7 | 5.5 / 5.5 | 7.0 / 7.1 |
| 18 | 36.9 / 39.1 | 103 / 110 | 30.2 / 27.9 | 5.0 / 5.2 | 6.7 / 6.9 |
| 27 | 40.7 / 44.9 | 114 / 157 | 37.6 / 43.2 | 5.0 / 4.9 | 6.7 / 6.9 |
| 68 | 83.0 / 81.4 | 313 / 301 | 52.7 / 51.6 | 5.3 / 5.3 | 6.9 / 7.0 |
| 13 | 43.2 / 50.6 | 110 / 173 | 32.7 / 35.4 | 5.2 / 5.3 | 6.8 / 7.0 |
| 9 | 38.4 / 39.9 | 86 / 119 | 36.1 / 27.4 | 5.0 / 5.1 | 6.8 / 6.9 |

The insert p99 was higher in five of six pairs (-4% to +58%), and the clients' CPU time in all six. Contention alone tripled the insert p99 of both versions in the fourth pair.

## The cause

Most of the tail is outside the servers' handling: in all twelve simultaneous runs, their `write_request_duration` had a p99 of at most 50 ms. Its buckets are coarse, and its p99.9
exceeded 50 ms in six runs of 0.7.0 and three of 0.6.0, so a smaller contribution of the servers is not excluded.

Callgrind counts **22,950 user-space instructions per insert in the load generator of 0.6.0, and 24,040 in that of 4041116c (+4.8%).** Each is the difference between one run of 30 s and one of 10 s of
`rpstore bench --preload 0 --scan-rate 0 --insert-rate 500 --writers 100 --routes 10 --insert-threads 1`, against three nodes of the same version.
The increase is spread over the [write deadline](write-deadlines.md)'s path: about 370 instructions serialize and parse the longer messages, 210 store the clock sample and compute the deadline,
and 110 are in `free`. No function gained more than 0.5% of the total.

The likely mechanism is queueing in the clients' I/O threads, whose cores are 85 to 94% busy, so that 2% more work lengthens the wait by much more. No run with the deadlines removed has confirmed it.

## Options

| Option | Why not |
|---|---|
| Send inserts without a deadline | It is the one change that removes most of the added work, and it lets more late inserts into the log |
| Cache the sample in the group's writer, to save two hash lookups | At most 110 instructions, or 0.5%, which these runs cannot resolve |

## Wrong guesses

- A call with an earlier deadline does not join a request, which might have split requests. The queue is ordered by deadline, so only an HTTP caller's own deadline can.
- Parity and the reads before logging might have cost server time. Server cores differ by 1% on average, in both directions. The reads' effect on latency was not measured separately.
