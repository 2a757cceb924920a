# A budget of bytes for a client's reads

## Problem

One client with 300 large scans a second and one burst of 1,500 failed 44% of them and took 13.6 GB (0.4.0, one run). `ScanWindow`
counted the intervals of each request beyond its first, so a scan of one bucket was free. All scans ran at once, each held most of its
result, and all reached their timeout together.

## Design

What fills the memory is not bytes in flight but partial results, so the order in which scans get the budget matters more than its size.

| Option | Verdict |
|---|---|
| A limit on concurrent scans | Not built: a scan's size is unknown when it starts, and a limit that suits large ones throttles gets |
| One budget, first come first served per request | Not built: every scan would get its first stripe before any got its last |
| One budget, oldest scan first | Not built: small scans wait behind the burst, and a long stream is always the oldest |
| Newest first under overload | Not built: it spares later scans, but fails most of the burst |
| **Two budgets, for small and for large scans, earliest deadline first** | Built. A stream's deadline moves with each batch, so it takes turns |

Retries and hedges reserve nothing. Otherwise the scans of an unreachable range, which are the oldest, would hold the whole budget.

## Measurements

`client_benchmark --benchmark_filter=ScanBurst`, three local nodes, on a machine at a load average of 20 to 30. The client starts
scans of 50,000 and of 100 records at the given rate each for 15 s, plus the burst. One run per row.

| Client | Rate | Failed: burst, other large, small | Slowest small scan, ms | Peak memory, MiB |
|---|---|---|---|---|
| `ScanWindow` | 100 | 1,211, 82, 20 | 5,251 | 10,295 |
| Budgets; a waiting scan drops a first reply that has cut keys | 100 | 0, 0, 0 | 229 | 947 |
| | 300 | 3, 4, 0 | 222 | 3,246 |
| **Budgets; a waiting scan drops everything** | 100 | 0, 0, 0 | 194 | 399 |
| | 300 | 0, 0, 0 | 172 | 401 |

Wrong guess: that a large scan's first reply is always one block. A scan that crosses a bucket bound often got a whole part, or
768 KiB of two parts in one request, which is 5 MB once decoded. The mean waiting scan held 690 KB. Starting again costs it one round trip
after a wait of seconds. The last two rows also ask for stripes when a request has two ranges.

The budget adds no capacity. At a load average of 78 the client finished only about 250 large scans a second, so at the rate of 300 it
failed 1,082 of 6,000. No small scan failed, and its peak was 420 MiB.

Single scans cost the same, in three alternating runs of 500 scans of 50,000 records:

| | Before | After |
|---|---|---|
| Server CPU per record, ns | 47, 49, 49 | 53, 49, 43 |
| Client CPU per scan, ms | 6.8, 6.8, 6.9 | 7.1, 7.0, 6.4 |

## Hedge tokens

The hedge budget refilled by one a second, and a request was hedged regardless after four postponements, so it was no bound. It is now
funded only by replies. That alone would leave a client without hedges when a zone fails and it has 200 dead nodes to discover. A
hedge adds load only if both requests are answered, so a token is refunded when the scan ends without the slow reply, and taken
again if that reply arrives.

## A slow link

The budget admits more than a slow link carries in an eighth of the timeout, after which a request without a hedge token was retried. In the
simulator, with 12 scans of 3 MB at once on a link that has just fallen to 100 Mbit/s (2.9 s of transfer):

| Rule | Failed scans | Retries | Last scan ends, s |
|---|---|---|---|
| Retry by the request's age | 7 | 194 | 5.0 |
| The age counts from the client's latest reply that took at least half as long | 0 | 16 | 4.7 |
| **The same, and a call lasts the whole timeout instead of half** | 0 | 0 | 4.2 |

The same rule replaced the one that postponed a hedge after each reply of its own scan. About 24 hedges remain, which is what the tokens allow.

## Two streams that yielded to each other for ever

The audit hung a node's HTTP API with three concurrent scans of 24 MB. A stream renews its deadline while its consumer is busy, so each resumed
stream was later than the other waiting one, and queued itself again within the same loop. The simulator could not find this, because its clock
stands still during a task. A resumed scan is now exempt from the order.
