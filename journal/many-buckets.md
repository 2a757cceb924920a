# 400,000 buckets

## Problem

The customer's 8 TB are about 400,000 buckets on 65,000 routes, and no test had come near that. `bench/many_buckets.py` builds such a file from buckets of 4 KiB, on 24 nodes
(50,000 replicas of buckets each) and on three (all of them each). One of 600 nodes has only 2,000, but it has all page bounds, and three large machines have everything.

The traffic is 2,000 inserts and 200 scans of ten records a second. It splits 200 buckets a second, a hundred times the customer's rate.
Each figure is one run on a shared machine whose load average was between 20 and 230, so only large differences and counts mean much.

## What failed

| At the start | 24 nodes | 3 nodes |
|---|---|---|
| Loading 5.2 million records | 8.6 s | 332 s |
| An idle node, share of a core | 8 to 12% | 92% |
| Traffic: failed inserts / scans | 0 / 0 | 92% / 27% |
| First scans after a restart of all nodes, two runs | 3 and 16 of 1,000 failed; 0.8 and 1.4 broadcasts each | |
| `status`; `buckets`; `verify`: CPU seconds of all nodes | 4.9; 180; 107 | |

| Cause | Fix |
|---|---|
| A group's size was summed over all partitions, several times a second. With its comparisons and tree walk that was about 60% of an idle node's profile | The partition map recounts only the partitions that it has handed out since the last sum. A counter at each change would have spread over the memtable, the runs and the compactor |
| Bucket memory, spread tails, the followers' reads, the busiest ranges and the bounds digest of `status` each walked all buckets | The bucket table keeps two totals, and sets of its spread and its active buckets |
| Merges were planned from a copy of all buckets | A sweep takes 2,048 buckets a round |
| A node kept at most 65,536 index entries, and evicted those of its own pages | The limit follows the memory for buckets |
| Each second, the index searched all held pages twice and all led pages once, and listed every entry of the pages that it may split | It visits the pages that received entries, or whose bounds or holders changed |
| Page bounds were not saved. After a restart of all nodes the file had one page, which grew back over 45 s, since an owner publishes at most 1,024 buckets to a page | The saved view has them. They cause a save once a sixteenth, and at least 64, have changed |
| Splitting a page took time in proportion to its entries times its parts | Each part is listed by itself |
| A page of the bucket listing ended where the first group's quota did. Groups own long runs, so as few as 900 of up to 43,000 fetched buckets were used | Further rounds ask the groups that were cut off first for more |

Only 512 segment files stayed open, of the 5,000 that 200 million records take, and reading any other takes a worker thread even if it is cached. The limit is now an eighth of the descriptors.
That was found by reading, and its gain is not measured.

## Gains by step, on three nodes

| Build | Idle | Traffic: failed inserts | Scan p50 / p99, ms | Stalls in the profile or timeline |
|---|---|---|---|---|
| Start | 92% | 92% | 3,400 / failed | Always |
| The first four fixes | 23 to 36%, while the index regrew | 0 | 1.5 to 5.6 / 260 to 1,250 | Index: 110 ms every second |
| The index skips seconds without a changed bound; the digest | 3%, and 11% while compacting | 0 | 1.2 to 1.7 / 90 to 120 | Index: 50 to 70 ms in each second with a page split |
| The index visits only the changed pages | | 0 | 1.4 / 120 to 180 | Checkpoints. The slowest scan of a typical second fell from about 75 to 45 ms, but this run had 56 checkpoints instead of 16 to 34 |
| The same with `--threads 4` | 17% while compacting | 0 | 2.4 / 49 to 58 | |

The load on three nodes now takes 12.5 s, but the preload began to send finished blocks meanwhile, so that gain has two causes.

## Final figures

0.7.0, buckets of 4 KiB, one run each on a shared machine: `bench/many_buckets.py --nodes N --threads T`. The traffic is 2,000 inserts and 200 small scans a second.

| Times in ms | 24 nodes | 3 nodes, 4 loops | 3 nodes, 1 loop |
|---|---|---|---|
| First scan of 1,000 new clients after a restart of all nodes, p50 / p99 | 2.8 / 12 | 2.4 / 13 | 2.0 / 15 to 92 |
| First scan after 2,000 missed splits, p50 / p99 | 3.6 / 114 | | |
| Traffic: scan p99; insert p99 | 21; 72 | 58; 169 | 183; 405 |
| `status`; `verify`; a restart | 30; 8,500; not measured | 130; 11,500; 8,200 | 150; 13,600; 8,300 |
| A node without requests: share of a core; resident memory | 4%; 280 MiB | 17%; 1.8 GiB | 3 to 11%; 1.3 GiB |

A client that scans all of the file takes 14 MiB.

## Wrong guesses

- Gossip and the clients' images were the first suspects, and needed nothing. 6,000 page bounds cost an idle node of the three 0.8 KB/s of gossip (one of the 24 sent 11 KB/s while buckets merged), and a client that scans everywhere 14 MiB.
- The first fix of the index skipped its work unless any bound had changed. Under this traffic one changes every second.
- A read-back reported 1,166 answers with unwritten keys. The script had resumed a report that predated one of its own runs, which had stored the first live records. From the right report it passes.

## What remains

- A checkpoint copies the group's buckets and pins its partitions on the event loop: 50 to 100 ms for a group of 60,000 to 130,000 buckets. On one loop, several in a row coincided with elections (up to four in a run) and with
  inserts of over a second. The fix would be checkpoints that write only the changed partitions, a new disk format. The run with four loops had no election, so the manual limits the buckets per loop instead.
- Each sweep of the compactor visits all partitions, 256 at a time, and took a fifth of a busy loop.
- `buckets` takes 12 to 23 s, since its pages are fetched one after another.
