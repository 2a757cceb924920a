# The fleet after the work on look-ups and the index

## Questions that one machine cannot answer

1. Do new clients still fail at the real size, under either profile, and does a zone's crash? Those failures need 300,000 buckets, over a million connections and these machines' cost per packet. `main-job.toml` runs on 600 servers, or on the most that are available.
   Its `depots` phase repeats [0.7.0's run](fleet-of-0.7.0.md#the-real-size-on-408-servers). Its `any-route` phase warms up the network's paths first, so that its failures are rpstore's own.
2. Do the load and `status` work with more than 1,024 event loops? 330 processes with four loops each never became healthy on eight cores. `many-loops.toml` runs on the same machines.

## The main job

More than 500 machines were refused, so 408 one-core servers ran 68% of the design's load on 2e0c5727, once, with TLS and the plain release build. Of 92 client machines, the 17 fastest were dispatchers, 69 writers, and the six slowest were left out.
0.7.0 ran on other machines, and its `any-route` figures are of data in memory and without warm paths. **The hosts were quieter now, as the probe shows, so not all of each gain is rpstore's.** All figures are model-run, and times are in ms.

| | Target | `depots`: 0.7.0 | Now | `any-route`: 0.7.0 | Now |
|---|---|---|---|---|---|
| Cold start: failed inserts; scans | 0 | 1,267,478; 11,767 | **97,497; 421** | 781,471; 4,710 | **10,420; 17** |
| Steady load: failed inserts; scans | 0 | 0; 0 | 0; 0 | 0; 0 | **2**; 0 |
| Scan p50 | | 6 / 9 / 22 / 31 | 3.3 / 4.8 / 14 / 20 | 7 / 10 / 23 / 33 | 3.4 / 4.9 / 14 / 20 |
| Scan p99 | 50 | 49 / 54 / 83 / 95 | 23 / 27 / 44 / **58** | 55 / 67 / 119 / 147 | 22 / 26 / 41 / **57** |
| The limit: the probe's p99 for 5 KB; 2.6 MB | | 13; 42 | 7.2; 31 | 24; 86 | 8.1; 29 |
| Scan p99 above the probe's: smallest; largest class | 5; 15 | 36; 53 | **16; 27** | 31; 61 | **14; 28** |
| Insert p50; p99 | p99 100 | 36; 206 | 30; **116** | 42; 163 | 35; **183** |
| Forwarded scans | 1% | 6% | 0.2% | 0.94% | 0.21% |
| Elections; transfers; handoffs in the steady load | | 967 handoffs | 0; 39; 51 | | 0; 57; 163 |
| A zone crashes: failed inserts; scans | 0 | | | 30,522; 0 | **19,372**; 0 |
| Its scan p99 after 5 s, in the worst 10 s | 64 | | | 1,134 | **748** |

No answer was wrong in 1.6 billion scanned records, in the read-back of 1.4 billion, or in 13,289 operations of the histories. [The metrics](fleet-of-0.8.0-metrics.md) have every phase's messages, and its moves by reason.

## Where the time goes

The limit of a scan is the probe, which fetches the same bytes over plain TCP in the same seconds, with its best strategy: 1.7 and 12 ms in the median. It needs one machine, and a scan two of three replicas.

| `depots`, mean per scan | Total | Transfer | Abandoned requests | Barrier | Decode | Disk | Server's queue | Groups | Hedges |
|---|---|---|---|---|---|---|---|---|---|
| Up to 100, typical | 3.3 | 2.1 | 0 | 0.2 | 0.1 | 0.4 | 0.3 | 1.1 | 0 |
| Up to 100, slowest 1% | 37 | 10 | 18 | 7 | 0.1 | 0.5 | 0.7 | 3.6 | 2.8 |
| Largest, typical | 20 | 14 | 3.2 | 0.6 | 1.2 | 0.9 | 0.3 | 1.5 | 1.8 |
| Largest, slowest 1% | 78 | 45 | 21 | 6.4 | 2.5 | 1.1 | 1.2 | 2.5 | 6.7 |

| Steady `depots`, % of the time: median / 90th percentile / highest machine | Busy | In user code | In the kernel | Stolen | Waiting for the disk |
|---|---|---|---|---|---|
| Servers | 49 / 62 / 79 | 16 / 20 / 26 | 31 / 37 / 44 | 1.2 / 6.4 / 49 | 1.2 / 2.4 / 4.6 |
| Writers | 34 / 53 / 72 | 10 / 11 / 16 | 20 / 23 / 28 | 3.3 / 22 / 49 | 0 |
| Dispatchers | 16 / 22 / 26 | 6 / 7 / 7 | 10 / 12 / 12 | 0.7 / 4.2 / 11 | 0 |

rpstore itself used 16% of the mean server's core. The median server handled 2,560 packets a second for 500 inserts.

**Why the slowest scans were slow.** Five servers, which were 58 to 70% busy, delayed half of the 400 slowest. The busiest route had a p99 of 62 / 59 / 81 / 88, and the others 17 / 22 / 39 / 56.
Its tail is spread, so its scans wait for the slowest of several busy groups. In the largest class, the transfer is the rest: the probe's p99 is 86 ms without takeover.

| Step | Seconds until half / 90% / all of the clients had ended |
|---|---|
| Loading 27.9 billion records | 819 / 825 / 852 |
| Read-back | 5.2 / 6.5 / 12 |

**The load took 852 s, against 501 s with 0.7.0.** The cause is unknown: the machines, their file systems and the rules that keep nodes even all differ. On 16 nodes of one machine, [those rules did not slow a preload](cost-of-0.8.0.md). The fullest node then had 1.10 times the mean data.
The scenario had allowed 640 s, so the benchmark's own script was restarted twice during the load with a longer limit, while servers and loaders kept running. The first restart made all of them reload their TLS files.

## What stands in the way

- **The first seconds of a cold start.** The median server was 92 to 93% busy in seconds 5 to 10, a fifth of it stolen, with 4,900 to 5,300 packets a second. It made 68 to 77 handshakes a second, and its relayed batches had 1.4 to 1.6 writes.
  Index traffic is no longer a cause: after 5 s, a server sent about 40 KB/s of it. With warm paths, the failures ended within 15 s, and 68% were in the first five.
- **The first spread of the busiest route.** It had 58% of the failures of `depots`. Its leader completed 17,400 writes a second in seconds 5 to 10, but finished a spread only in the next five, when it sent 8 MB in handoffs.
  So the handoff had probably missed the cut that lies 1 s ahead of the tail, and then copied the arriving writes. [A longer lead](busy-relays.md#options) showed no clear gain in the model, whose handoffs copied far less.
- **A zone's crash.** In its first 5 s, the mean survivor answered 104 look-ups of clients a second instead of 1, and made 28 full handshakes with other nodes. The median survivor was 85% busy for 10 s, with one and a half times the writes.
  77% of the failures began in those 5 s. The zone's return failed 27 more.
- **Insert p99** was not traced on these machines. [One machine](cost-of-0.8.0.md) shows three causes.

## 1,632 event loops

The same servers ran four loops each on their one core, under 40,800 inserts and 1,360 scans a second. The cold start of 1,000 writers failed 6,827 inserts and 2 scans. Nothing failed later, and no answer was wrong.
Scan p99 was 37 / 44 / 56 / 65, and the steady 15 s had 30 elections.

**The first `status` took 8 s, and wrongly reported a node as down and a group without a quorum.** That node was saturated and gained about 1,400 sockets, so it had probably collected the report.
A report's short retries had not used [the relays](bugs/status-opens-connection-to-every-node.md); they do now, which has not run on the fleet. The second `status`, 15 s later, took 1.3 s and found every node.
