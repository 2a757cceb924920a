# One node's share: 200 million records in 4 GiB

Except in the last section, every run of `bench/large_node.py` shared the machine's caches and its one disk with other jobs.

## First runs

The first was stopped near the end of the preload, when the three nodes passed the 38 GB available. A smaller run of the same
build showed 64 bytes per record, a fifth of it garbage. That led to [disk-space.md](disk-space.md). The second peaked at
35.5 GB and ended at 56 bytes per record, WAL included. It also shared its cores (load average 60-200), and left three
questions: restarts of 5.1 and 4.2 s, a p99 of 59 ms for cold scans of 50,000 records, and an insert p99 of 410-750 ms
after each restart.

- Filters and indexes take about 3 bytes per record, or 600 MB, and late records query nearly all of them. The default
  memory limit gives their cache 512 MiB, so the run uses a limit of 3 GiB. The default was not tried at this size.
- After the first restart one node's checkpoints held 192 MB. A full WAL had requested checkpoints before the replay, and
  a checkpoint contains the unapplied entries. They now wait up to 5 s for a large replay. In a small test (three
  restarts each) that cut the checkpoints from 104-241 MiB to 21-37 MiB. It was expected to shorten the restart too, and did
  not: 1.5-1.8 s before, 1.3-2.3 s after.

The experiments below resumed one loaded cluster (`--keep`), on reserved cores.

## The restart is the time to read the WAL

| State at the kill | Read per node | Restart |
|---|---|---|
| After 2,000 inserts/s | 64-133 MiB | 0.6-1.3 s |
| After 100,000 inserts/s, with a full WAL | 393, 401, 422 MiB | 3.2, 3.3, 3.0 s |

Both open the same segment files, over 5,000, which had been the suspect. In one restart of 2.4 s the nodes began to listen
after 2.1 s. Three nodes read 1.2 GiB from one disk, which serves single reads at about 600 MB/s. Reaching 2 s here would take
half the WAL, and so twice the checkpoints and flushes under load. A node with a disk of its own does not need that.

## The insert p99 was a shortage of CPU

| Same build and data | Restart | Insert p99 | Scan p99 |
|---|---|---|---|
| Reserved cores, three runs | 0.8-1.3 s | 13-19 ms | 28-41 ms |
| 24 busy loops on the same eight cores, one run | 2.1 s | 326 ms | 1,824 ms |

With a full WAL and reserved cores it was 50 ms. Conversely, one million cached records without any restart, at idle priority on a busy
machine, gave 503 ms. Cold filters, the first guess, are not needed to explain it.

## Cold scans

The guesses were that a scan waits for its tables one after another, and that the disk's readahead of 8 MiB multiplies its
reads. Both were changed. In alternating runs of 20 s (about 600 scans each, load average 36-45):

| Build | p99, ms | p50, ms | MiB read per node |
|---|---|---|---|
| Before | 32, 41, 28 | 11.2, 13.2, 11.9 | 529, 887, 991 |
| No readahead | 64, 44, 353 | 12.9, 12.7, 13.7 | 635, 746, 790 |
| And all tables requested at once | 33, 38, 150 | 12.9, 11.9, 15.1 | 616, 712, 829 |

**Neither lowers the p99 of large scans.** A cold read of one stripe (448 KiB) takes 0.9 ms, and 3 ms at p99 while the cluster is
stopped, so there was little to gain. They stay because scans of mixed sizes read 485 instead of 602 MiB, with medians 15-20% lower
in every class (one run each). The two worst figures above each come from one second in which inserts stalled too, for
492 and 251 ms.

The final source was measured later, while simulator seeds and tests kept the load average at 30-135, and after the benchmark's own
inserts had added 13 million records. Its p99 was 44, 66, 70 and 71 ms. What is known about that tail:

- In the two runs whose timeline was read, the first second was the worst, at 162 and 118 ms. The client is new, and the nodes write the replayed
  records: a separate process saw 4 KiB syncs of 20-44 ms during the restart and that second, and none over 20 ms in the next 36 s.
- After a full WAL each node read 1.9-2.1 GiB, of which the restart and the scans explain about 1.2. Compaction, which begins 10 s
  after the last flush, is the likely rest.
- A profile of the last run showed another cluster using a fifth of every core, and the client's two cores 60% busy.

## On an idle machine

That left a slowdown of the final source possible. So e326f7c loaded a cluster on an idle machine, and the two builds then
alternately restarted and scanned it for 36 s.

| Build | Scan p99, ms | Scan p50, ms | Insert p99, ms | Restart, s |
|---|---|---|---|---|
| 5b5372e | 28.5, 23.4, 25.3 | 9.0, 8.0, 8.5 | 10.8, 8.2, 8.3 | 0.9, 1.1, 1.2 |
| e326f7c | 21.6, 24.8, 21.6 | 7.7, 7.9, 7.4 | 8.9, 9.8, 8.3 | 1.1, 1.5, 1.3 |

The old build meets the target too, so the other jobs had caused its miss. The gain of about a tenth includes every change
between the two commits. One difference from the busy runs remains: only the first of these six followed heavy writes, and it
was the slowest. The restart after heavy writes took 1.8 s. An insert cost 12.5 µs, against 9.2 with 20 million records.
