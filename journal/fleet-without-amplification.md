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

The same scenario ran on e1010b6c, with the same choice of clients. These machines compressed about 15% more slowly, and their hosts were quieter, so the two runs are no controlled comparison.

| | `depots`, first run | Second | `any-route`, first run | Second |
|---|---|---|---|---|
| Steady load: failed inserts; scans | 0; 0 | 0; 0 | 141; 0 | 0; 0 |
| Scan p99 | 55 / 68 / 119 / 156 | 49 / 59 / 128 / 191 | 90 / 107 / 191 / 252 | 33 / 42 / 63 / 95 |
| Probe p99 | 21; 71 | 22; 71 | 35; 113 | 13; 43 |
| Insert p50; p99 | 40; 332 | 35; 147 | 42; 313 | 36; 176 |
| Cold start: failed inserts; scans | 48,838; 3 | 754; 0 | 661,560; 3,126 | 803,330; 3,409 |
| A zone crashes: failed inserts; scans | | | 178,027; 0 | 23,906; 0 |
| Leadership transfers; handoffs in the steady load | 134; 138 | 120; 102 | 63; 218 | 46; 199 |

| Mean of the slowest 1% | Total | Transfer | Abandoned requests | Barrier | Decode | Client's queue | Server's queue | Look-up |
|---|---|---|---|---|---|---|---|---|
| `any-route`, up to 100 | 87 | 18 | 34 | 27 | 0.3 | 0.8 | 3.5 | 1.7 |
| `any-route`, largest | 214 | 87 | 32 | 64 | 7.7 | 1.8 | 18 | 0 |
| `depots`, up to 100 | 72 | 33 | 18 | 3.3 | 1.6 | 5.4 | 0.6 | 2 |
| `depots`, largest | 227 | 147 | 46 | 4.3 | 14 | 8.1 | 1.4 | 0 |

The median server was 51 to 54% busy, and 13 to 14% in rpstore. Loading 102 million records took 22 s.

- **One dispatcher decided the tail of `depots`.** It lost 46% of its time to its host, and had 123 / 150 / 278 / 319 with a probe of 41 and 180. The median dispatcher had 19 / 24 / 43 / 67 with a probe of 7 and 28.
  So even there the smallest class is 12 ms above the probe, and the largest 39, where the targets are 5 and 15.
- **The first ten steady seconds decided the tail of `any-route`.** Its scans of up to 10,000 records had a p99 of 283 ms in seconds 60 to 70, and 27 to 39 in each later ten. The cause was not traced.
- **The cold start of `any-route` did not improve,** although the model predicted a fifth of the failures. The median server was 82 to 99% busy for 40 s. The model does not reproduce the first seconds of the real one,
  perhaps because this network delays the first packet to each peer. The benchmark should save message counts for that period before anything else is tried.
