# The last fleet runs of 0.7.0

## Questions that one machine cannot answer

1. Are the failures of [the cold start on 408 servers](fleet-without-amplification.md#second-run) rpstore's, and which messages cause them? With more than 256 machines, this network delays a packet to a peer that has been idle for 30 s.
   So 200 servers with all 3,400 writers are the largest cluster without that delay, and each has the connections and the request rate of one of 408. The same run shows why replicas move in a steady load.
2. Do backups and restores scale with their shards, and what do they cost the scans? On one machine, the shards and the servers share its cores. Sixteen shards need 16 client machines, and 48 servers give each of them three.
3. What does the release do on the largest cluster available, with the customer's number of records per server, and after a real power loss?

## The cold start on 200 servers

One run of 8dc7ae1d failed 3,303 inserts in the cold start of `any-route`, against 803,330 on 408 servers, and 1,530 in a zone's crash. [relay-window](relay-window.md) and [slow-leader-of-a-busy-group](slow-leader-of-a-busy-group.md) analyze it.
The smaller cluster also halves the busiest route's rate and the connections of a client, so the difference cannot be put down to the network alone.

## Sharded backups

`backup.toml` ran once on 48 one-core servers (8dc7ae1d, TLS), under 24,000 inserts and 480 scans a second. Each shard had a four-core writer machine and its local disk as the target. No request failed, and the restore inserted all 244 million records.

| Shards at once, of 16 | Million records | Seconds: median shard; slowest | Million records/s of a shard: median; range |
|---|---|---|---|
| Backup, 1 | 11 | 5.7 | 1.9 |
| Backup, 4 | 42 | 7.8; 26 | 1.4; 0.3 to 1.8 |
| Backup, 16 | 244 | 10; 21 | 1.4; 0.4 to 2.3 |
| Restore, 16, into a new cluster | 244 | 101; 124 | 0.13; 0.09 to 0.28 |

The slowest backup shard ran on a machine that had stalled for 40% of the time before the run. The restore's shards took 76 to 124 s although their sizes differ fourfold, so the cluster probably limited it. Insert p99 rose from 103 ms to between 170 and 545 meanwhile.

Two of the four dispatchers lost 16 to 36% of their time to their hosts, and had a p99 of 440 to 840 ms in every period. The other two had these, for all classes together:

| | Steady load before | 4 shards, first 8 s | 16 shards, first 12 s | Steady load before | Restore, first 75 s |
|---|---|---|---|---|---|
| Scan p99, ms | 26; 47 | 24; 30 | 88; 86 | 44; 38 | 69; 77 |

**Scaled to 40 billion records on 600 servers,** which is arithmetic: the servers deliver them in 5 minutes, and take them in 27. But a route is never divided among shards, and the workload's busiest has about 8% of the records.
Its shard needs 23 minutes at the best rate above, and 38 at the median, so **the 15 minutes are missed** for such a skew. Its restore needs 39 minutes at the rate of [one unhindered restore](block-loads.md), and 190 at this run's best, **instead of 30.** Several `restore` commands can divide a route by time.

The full backup raised the scan p99 3.2 to 3.7 times over the seconds before it, and the restore 1.6 to 2.0 times, so **both miss 1.5.** With one or four shards, the change was within the noise: such windows had 24 to 47 ms, and one without any command 136.
Only the number of shards limits the rate.

## The relays' window

Question: on those 200 servers, most failed inserts were refused by the relays of the three busiest routes. Do the two changes that help in the model also help there? The model's earlier gain for a cold start had not appeared on real machines, and it has no TCP acknowledgments.

[Six runs](relay-window.md) showed no gain in failures beyond their noise.

## The last build

Question 3, on the frozen code: `whole-load` with a power loss, and then the variant `whole-fleet` of `real-size`, on 600 servers or the most that are available.

More than 500 machines were again refused, so 408 servers ran 7c21bbf1 with TLS. The release differs from it only in the lifetime of one buffer of `--group-by`, and in the clean-up after a failed start.
Of 92 client machines, the 17 fastest in a measurement before the run were dispatchers, 69 writers, and the six slowest were left out. Times are in ms.

| | `any-route` | `depots` |
|---|---|---|
| Steady load: failed requests | 0 | 0 |
| Scan p99; the probe's | 55 / 67 / 119 / 147; 24 and 86 | 51 / 62 / 123 / 156; 25 and 78 |
| Insert p50; p99 | 42; 163 | 39; 183 |
| Cold start: failed inserts; scans | 781,471; 4,710 | 6,701; 65 |
| Elections; leadership transfers; handoffs | 0; 82; 229 | 2; 158; 115 |
| Fault: failed inserts; scans | A zone crashes: 30,522; 0 | The busiest route's leader is killed or paused: 0; 0 |

[The previous run](fleet-without-amplification.md#second-run) had other machines. **No figure is better than in that run by more than the noise,** so the changes to relays show no gain on 408 servers either.
On two servers, the benchmark's own `locate` before the crash exceeded its 2 s. The leader was still hit.

| Dispatcher | Steal time, %: `any-route`; `depots` | Scan p99, `any-route` | Probe | Scan p99, `depots` | Probe |
|---|---|---|---|---|---|
| 1 | 0.34; 0.24 | 28 / 35 / 64 / 58 | 12 / 39 | 24 / 37 / 51 / 134 | 12 / 52 |
| 2 | 1.2; 2.6 | 31 / 37 / 55 / 64 | 8.3 / 34 | 32 / 42 / 67 / 77 | 7.7 / 27 |
| 3 | 1.3; 3.6 | 26 / 35 / 53 / 67 | 7.5 / 29 | 31 / 37 / 65 / 45 | 8.7 / 27 |
| 4 | 1.6; 1.2 | 29 / 35 / 58 / 56 | 8.2 / 45 | 26 / 36 / 56 / 59 | 7.9 / 23 |
| 5 | 1.9; 0.66 | 33 / 38 / 54 / 65 | 8.9 / 43 | 33 / 33 / 54 / 64 | 12 / 44 |
| 6 | 3; 1.6 | 30 / 38 / 55 / 75 | 11 / 45 | 26 / 37 / 65 / 68 | 8.5 / 29 |
| 7 | 3.2; 18 | 31 / 35 / 55 / 78 | 13 / 49 | 49 / 68 / 107 / 289 | 13 / 61 |
| 8 | 3.9; 1.9 | 35 / 42 / 56 / 78 | 9.4 / 53 | 27 / 37 / 52 / 156 | 8 / 32 |
| 9 | 6.2; 13 | 38 / 42 / 65 / 80 | 15 / 39 | 43 / 60 / 121 / 86 | 21 / 59 |
| 10 | 8.4; 9.8 | 39 / 47 / 78 / 105 | 16 / 87 | 43 / 54 / 99 / 147 | 11 / 55 |
| 11 | 17; 12 | 121 / 147 / 211 / 191 | 82 / 86 | 59 / 81 / 156 / 147 | 20 / 74 |
| 12 | 19; 13 | 42 / 58 / 80 / 92 | 18 / 56 | 35 / 40 / 64 / 63 | 12 / 33 |
| 13 | 21; 3.5 | 55 / 71 / 107 / 131 | 23 / 62 | 28 / 41 / 72 / 242 | 10 / 34 |
| 14 | 25; 4.8 | 42 / 49 / 85 / 103 | 19 / 64 | 28 / 35 / 58 / 147 | 8.3 / 26 |
| 15 | 27; 16 | 55 / 71 / 103 / 134 | 31 / 72 | 38 / 49 / 81 / 88 | 11 / 71 |
| 16 | 30; 0.94 | 71 / 92 / 176 / 233 | 30 / 89 | 27 / 38 / 49 / 272 | 10 / 26 |
| 17 | 43; 51 | 88 / 105 / 202 / 252 | 31 / 115 | 99 / 128 / 206 / 301 | 41 / 109 |

| `any-route`, mean per scan | Total | Transfer | Abandoned requests | Barrier | Decode | Client's queue | Look-up |
|---|---|---|---|---|---|---|---|
| Up to 100, typical | 6.7 | 4.7 | 0.2 | 0.6 | 0.1 | 0.2 | 0 |
| Up to 100, slowest 1% | 78 | 29 | 29 | 4.3 | 1.5 | 3.6 | 3.9 |
| Largest, typical | 33 | 24 | 4.1 | 1 | 2.3 | 0.2 | 0 |
| Largest, slowest 1% | 179 | 108 | 45 | 3.6 | 15 | 2.8 | 0 |

**What remains.**

- **Scans.** The probe itself misses 50 ms for the largest class. On the quietest dispatchers, small scans are still about 20 ms above it. Slow scans wait in transfers and for requests that they abandon, and under 1 ms in servers' queues.
  [Earlier hedges](synchronized-stalls.md#what-remains-two-stalled-replicas) and [moving a slow leader](slow-leader-of-a-busy-group.md) were tried against that.
- **The cold start.** 40% of its failures were in the first 5 s, while the median server was only 58% busy, and 73% of those had no answer. That fits this network's delay of first packets, but does not prove it.
  From then on the median server was 82 to 100% busy for 45 s, a quarter of it stolen, with up to 5,100 packets a second instead of 2,900. That part is rpstore's.

**The power loss** hit all servers under 4,100 inserts a second, and dropped their unsynced writes. Eight stayed off. `status` named `node confirm-disks`, which restored 46 groups and ended after 7 s; one group had two absent members, and waited.
Twenty seconds after the eight had returned, `status` showed no problem. At least one kept a `superseded` copy. 13,778 inserts and 360 scans failed meanwhile.

No answer was wrong in 1.8 billion records or in 20,304 operations of the recorded histories. The read-back found all 160 million records, and the replicas of all 816 groups agreed.

## The real size on 408 servers

The same machines then loaded **27.9 billion records in 501 s,** which is 205 million on each server, and repeated 273,963 refused ones. That made 324,000 buckets. Each server had a file system of 21 GiB, and used at most 12 GiB of it and 967 MiB of memory.
The `depots` load began 5 minutes later, with retention at the insert rate, and half of the scans on cold history.

| Times in ms | In memory (above) | Real size |
|---|---|---|
| Steady load: failed requests | 0 | 0 |
| Scan p50 | 6 / 8 / 22 / 29 | 6 / 9 / 22 / 31 |
| Scan p99; the probe's | 51 / 62 / 123 / 156; 25 and 78 | 49 / 54 / 83 / 95; 13 and 42 |
| Insert p50; p99 | 39; 183 | 36; 206 |
| Forwarded scans; handoffs | 0.32%; 115 in 50 s | 6%; 967 in 60 s |
| Look-up and disk time of the slowest 1% of small scans | 1.1; 0.3 | 13; 1.1 |
| Cold start: failed inserts; scans | 6,701; 65 | **1,267,478; 11,767,** within 35 s |

The hosts were quieter at the real size, as the probe shows, so its lower p99 is no gain. Small scans are 36 ms above the probe instead of 26. No answer was wrong in 519 million scanned records, or in the read-back of 1.3 billion.

**New: at this size, new clients of `depots` overload the servers too.** For its first 15 s, the mean server sent over 2 MB/s of index sections, 15 times its rate half a minute later. It also forwarded 200 to 300 requests a second, and looked up 16 to 70 in the index.
The median server was 92 to 102% busy from second 5 to 25. The run on 24 servers had a seventeenth of the buckets and of the clients, and did not show this.
Which of the sections and the forwards costs more was not measured, nor whether it helps to start the clients gradually. A limit on the section bytes that a busy node sends is the first thing to try.
