# Results that wait for Python's event loop

## Problem

The read budget ended when the C++ client passed a result to its callback. `AsyncClient` then queued it without a bound, and Python
creates the objects of 50,000 records in about 30 ms, several times slower than they arrive.

## Options

| Option | Verdict |
|---|---|
| A limit on concurrent calls | Not built: scans of an unavailable range would block the others |
| Each result holds its budget until it is destroyed | Not built: a C++ program that keeps a few results would stall its own client |
| **The callback reserves budget for what it queues** | Built, as `Client::ReserveReadBudget`. It reduces the budgets of small and of large scans, because both wait for the same consumer |

A stream's page of 16 MiB was collected on the I/O thread. Partial pages that held the budget could wait for each other, so each batch is now
queued by itself. A cancelled call drops its outcomes at once, or they would hold the budget with no one to take them.

## Measurements

1,500 scans of 50,000 records at once, with a timeout of 5 s, beside scans of 100 records. Three local nodes; load average 25 to 75.

| Client | Peak memory, MiB | Longest call, s | Longest small scan, s | Completed of the burst |
|---|---|---|---|---|
| Before | 17,081 | 27.5 | 16.3 | 855, in 28 s |
| Reservations | 593 | 5.04 | 0.88 | 180 |
| **Also one large conversion per iteration, and a deadline for the others** | 313, 394, 403 | 5.05, 4.91, 5.02 | 0.58, 0.86, 1.53 | 201, 171, 174 |

The rest of the burst is `overloaded`. The second step is there for the bound rather than for this burst: the budget counts compressed replies, so about ten
results can finish together, and a call that ended at its deadline would wait for all their conversions.

600 concurrent streams took 16,135 MiB before and 829 MiB with reservations, and finished in 25 and 22 s. Ten rounds of 3,000 gathered scans of 10 records took
4.1 and 2.9 s before, and 4.1 and 3.3 s after.

The test allows its calls 0.5 s beyond the timeout, not 0.1 s, because it runs beside other tests. The old client fails it with 2,821 MiB.
