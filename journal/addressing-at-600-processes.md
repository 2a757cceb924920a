# Addressing at 600 processes

These runs of 0.4.0 decided the default variant: index pages keep a miss at two forwards and three messages at every size,
while broadcasts grow with the cluster. They measured only each client's first request, which hid the cost of
[filling an image](cold-clients.md).

`bench/scale.sh /dev/shm tails large requests wide` at 07ab5e1, with one repetition of the bursts and wide scans: 600 processes on 24 cores of an otherwise idle machine
with 32 AMD EPYC vCPUs, and the clients on the other 8. **Data is on tmpfs**, because one disk cannot sync for 600 nodes. No answer was wrong and no request failed.
[scale-runs.md](scale-runs.md#fourth-pass) has the runs on a busy machine.

## First requests

5,000 new clients enter through 30 seeds within one second, and each scans 100 records. Then 5,000 others insert one. The targets are a p99 of
50 ms and of 2 forwards, 5% of the look-ups, and no broadcast. In the "shared" bursts, nodes and clients may use all 32 cores.

| Placement, buckets | Cores | Scan p99, ms | Insert p99, ms | Forwards p99 (max) | Busiest node's look-ups | Broadcasts |
|---|---|---|---|---|---|---|
| `scatter`, 32 KiB | Shared | 15 | 4.5 | 2 (2) | 0.9% | 0 |
| | 24 + 8 | 17 | 6.8 | 2 (2) | 1.0% | 0 |
| `balanced`, 32 KiB | Shared | 12 | 3.6 | 2 (4) | 0.8% | 0 |
| | 24 + 8 | 6.5 | 9.4 | 2 (4) | 1.1% | 0 |
| `scatter`, 32 MiB | Shared | 3.8 | 6.5 | 2 (2) | 1.3% | 0 |
| | 24 + 8 | 12 | 20 | 2 (2) | 1.6% | 0 |
| `balanced`, 32 MiB | Shared | 3.6 | 9.6 | 2 (2) | 3.4% | 0 |
| | 24 + 8 | 7.6 | 21 | 2 (3) | 2.4% | 0 |

The second burst of each pair finds the servers connected by the first. Bursts need spare CPU time: on 24 cores in all, beside builds, the scan p99 of the
last configuration was 32 to 64 ms.

1,000 stale clients each read a tail, miss the splits, and address the new tail. Forwards are counted across retries. There was no broadcast.

| Placement, buckets | Missed splits | Forwards p99 (max) of scans; inserts | Scan p99, ms | Insert p99, ms |
|---|---|---|---|---|
| `scatter`, 32 KiB | 2,225 | 2 (2); 2 (2) | 13 | 7.7 |
| | 21,363 | 2 (2); 3 (3) | 12 | 8.5 |
| `balanced`, 32 KiB | 2,108 | 2 (2); 2 (2) | 5.7 | 4.5 |
| | 22,116 | 2 (2); 2 (2) | 12 | 8.3 |
| `scatter`, 32 MiB, on 12 overloaded cores (7b4abd8) | 252 | 2 (2); 2 (2) | 219 | 88 |
| `balanced`, 32 MiB, on 12 overloaded cores (shortly before 0.4.0) | 2,002 | 2 (3) in all | 1,438 | 3,175 |

The target allows 4 forwards while 32 KiB buckets move, and these requests follow the growth without a pause. The splits of the last row were nearly all by
load. The 252 splits of full 32 MiB buckets took 26 million records, so 2,000 would take 200 million.

## Hot tails

Scans of 1,000 records, for 10 s after 4 s of warm-up. With 32 KiB buckets, four tails take 1,000 unbatched inserts/s, and two runs are pooled;
with 32 MiB, one takes 50,000 records/s in batches. The targets are 50 ms and 1.5 times the control.

| Placement, buckets | Scans that met a split or move | Groups per scan | Their p99, ms | Control | Ratio | Against 1 GiB buckets | Against no inserts |
|---|---|---|---|---|---|---|---|
| `balanced`, 32 MiB | 120 | 1 | 6.6 | 8.2 | 0.80 | | |
| `scatter`, 32 MiB | 120 | 1 | 10.6 | 7.7 | 1.37 | | |
| `balanced`, 32 KiB | 253 | 1.1 | 3.4 | 2.6 | 1.29 | 1.29 | 0.94 |
| `scatter`, 32 KiB | 1,194 | 11.5 | 6.0 | 5.0 | 1.20 | 1.58 | 0.94 |

A scan has met a split or move if a reply carried an IAM, or if it was its client's first to use a pushed IAM. In the second case the image was corrected
before the scan began. The control for 32 MiB has the same load and 1 GiB buckets. That for 32 KiB scans the buckets that the splits left, while their tails take the
same inserts and cannot split; under `balanced` it also merges them. With 1 GiB buckets a scan reads one group.

In the scenario `held-writes`, 40 routes take 6,000 inserts/s into 32 KiB buckets for 34 s. The target is 1% over 20 ms.

| Placement | Handoffs | Held writes | Over 5 ms | Over 20 ms |
|---|---|---|---|---|
| `balanced` | 123 | 5 | 0 | 0 |
| `scatter` | 2,488 | 157 | 1 | 0 |
| `scatter` at 10,000 inserts/s, beside builds (54a454c) | 1,922 | 302 | 41 | **4** |

The hot-tail runs held 35 more, none for over 5 ms.

## Wide scans

50,000 records in 32 KiB buckets, 20 scans a second for 6 s, so each p99 is the second slowest of 119 or 131. The target is 50 ms.

| Placement | Buckets | Groups | p99 ms | A leader paused | A leader killed |
|---|---|---|---|---|---|
| `balanced` | 483 | 114 to 125 | 14 | 14 | 17 |
| `scatter` | 589 | 448 | 35 | 35 | 36 |

## The variants

`bench/addressing.py --scenarios variants`: scans of one record at 50 a second, each by a new client. Messages are the requests that find the
owner, computed as those sent, plus forwards, plus N - 1 per broadcast. The 10 and 100 nodes ran on four cores of a busy machine, shortly after
951e69e, and the 600 on 32 cores at 7b4abd8. On 12 cores, broadcasts to 600 nodes saturated the machine: p99 was 0.3 to 1.2 s, and 26 of 300 inserts failed.

| `addressing` | Forwards p99 | Messages at 10/100/600 nodes | The same for one client's first 3 to 5 s | p99 ms |
|---|---|---|---|---|
| `index` | 2 | 2.0 / 2.9 / 3.0 | 2.2 / 2.2 / 2.3 | 4.2 / 8.2 / 7.0 |
| `image` | 1 | 7.9 / 99 / 597 | 6.5 / 63 / 451 | 4.2 / 11 / 20 |
| `broadcast` | 1 | 8.2 / 98 / 605 | 7.9 / 99 / 614 | 9.2 / 11 / 19 |

## No central node

In `bench/decentralization.py --nodes 600` at 7b4abd8, new clients read and wrote every range that had a quorum (at least 99.6% of the keys), and
buckets kept splitting, without the 5 seeds, without the first group, and without all 16 holders of a page.
