# The fleet after the work on saturated servers

## Question that one machine cannot answer

The fleet model attributes the [lasting saturation on 408 servers](fleet-with-tls.md#408-servers) to requests that multiply with the number of servers, and [60 servers did not reproduce it](slow-servers.md).
Do the changes that end it in the model also end it on the largest cluster available, and what limits the scan p99 there afterwards?

## First run: no lasting saturation

More than 500 machines were again not available, so 408 servers ran the first two phases of `whole-load` on e3b76093, with TLS. Of 92 client machines, the 17 fastest were dispatchers, 69 writers, and the six slowest were left out.
The earlier run was on other machines. Times are in ms.

| | `depots`, before | After | `any-route`, before | After |
|---|---|---|---|---|
| Steady load: failed inserts; scans | 1.2%; 5.1% | 0; 0 | 3.8%; 11% | 141 of 13 million; 0 |
| Scan p99 | Failed | 55 / 68 / 119 / 156 | Failed | 90 / 107 / 191 / 252 |
| Probe p99 | 19; 54 | 21; 71 | 40; 101 | 35; 113 |
| Insert p50; p99 | 37; failed | 40; 332 | 46; failed | 42; 313 |
| Cold start: failed inserts; scans | 53,053; 168 | 48,838; 3 | 1,870,270; 8,584 | 661,560; 3,126 |
| A zone crashes: failed inserts; scans | | | 688,953; not counted | 178,027; 0 |

A killed and a paused leader of the busiest route failed no request. No answer was wrong in 1.7 billion records, and the read-back found all 160 million.

| `depots`, mean per scan | Total | Transfer | Abandoned requests | Barrier | Decode | Client's queue | Server's queue | Look-up | Disk |
|---|---|---|---|---|---|---|---|---|---|
| Up to 100, typical | 4.8 | 3.0 | 0.2 | 0.6 | 0.1 | 0.2 | 0.4 | 0 | 0.2 |
| Up to 100, slowest 1% | 81 | 22 | 37 | 13 | 0.9 | 2.2 | 1.5 | 0.7 | 0.3 |
| Largest, typical | 25 | 19 | 3.4 | 0.8 | 1.7 | 0.1 | 0.4 | 0 | 0.4 |
| Largest, slowest 1% | 185 | 104 | 51 | 8.6 | 13 | 2.3 | 4 | 0 | 0.4 |

The median server was 58% busy, 14% in rpstore. A tenth of the servers lost over 27% of their time to their hosts, and two dispatchers of `any-route` over half.
The probe itself missed 50 ms for the largest class. But on the quiet dispatchers it had 7 to 13 and 30 to 48, against 49 to 62 and 74 to 176 for scans, so most of that gap is rpstore's.

## Second run

Question: do the paced closing of idle connections and the cheaper cold start, which only the model has measured, close that gap and end the failures of cold starts and of a zone's crash? Both depend on over a million connections, and on the cost of a packet on these machines.
