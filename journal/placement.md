# Placement: means choose what to offer, the target decides

This is the first design. [node-load.md](node-load.md) describes what replaced its load balancing.

## Problem

Load must spread from one bucket over hundreds of nodes in 30 s, data must stay within 1.3 of the mean,
and at most 0.1 bytes may move per byte ingested. No node has a current view, because load is only
sampled.

## Design

The plan was to pick the best of eight groups by gossiped load. While load is spreading, though, nearly
every sample says zero, and so does the mean. So the mean only decides whether to make an offer. The
target's leader compares the two groups' current figures, counts the offers that it has just accepted,
and refuses unless the imbalance shrinks by a tenth. A stale mean then costs messages, not moves.

Two more departures from the plan, both by arithmetic. With a 10 s hold after every move and eight moves
a round, reaching 1,200 groups takes four rounds and over 30 s, so a group above twice the mean ignores
the hold. And a threshold of twice the mean leaves too much imbalance on a small cluster, so there is a
second, delayed one at 1.3.

On 600 processes, 232 groups carried load 3 s after the first insert and 358 after 7 s, at an offered
20,000 inserts/s, which later overloaded the machine. Under a closed-loop batched preload of 100 processes it was slower: 6, 56 and 154 of 200
groups after 3, 6 and 9 s, while the rate rose to 870,000 records/s. A saturated group ingests data about
as fast as it can hand it off, and 655 MiB of the first 1,931 moved.

## `balanced` against `scatter`, and a tail cut against half a bucket

20 processes on a shared 32-core machine, tmpfs, 2 MiB buckets, 60,000 records/s in batches, 1,000 routes,
90 s. Three alternating runs of each, in order; the third is on a later commit.

| | `balanced`, tail cut | `balanced`, whole bucket | `scatter` |
|---|---|---|---|
| Bytes moved per byte | 0.025, 0.033, 0.017 | 0.096, 0.121, 0.161 | 0.878, 0.867, 0.870 |
| Data max/mean | 1.09, 1.14, 1.15 | 1.09, 1.14, 1.11 | 1.04, 1.06, 1.03 |
| Disk max/mean | 1.44, 1.22, 1.65 | 1.18, 1.19, 1.27 | 1.25, 1.18, 1.15 |
| Handoffs | 300, 303, 262 | 150, 154, 156 | 864, 862, 857 |
| Buckets | 989, 1,019, 985 | 884, 899, 896 | 865, 863, 858 |
| Insert p99, ms | 15, 25, 27 | 17, 25, 23 | 27, 34, 35 |
| p99 of scans of 10,001-40,000 records, ms | 18, 18, 31 | 20, 19, 17 | 30, 31, 27 |

`balanced` with tail cuts is the default. `scatter` balances data best, but moves nearly every byte once,
and its writers are forwarded five times as often. Moving whole buckets costs about four times the bytes
of a tail cut even at 2 MiB, and needs half as many handoffs, since it does not make small moves. The
latencies of the two `balanced` variants cannot be told apart on this machine.

## Changes, in order

| Symptom | Cause | Change | Result |
|---|---|---|---|
| One hot route on 9 simulated nodes: data max/mean 1.75 | Targets were ranked without the members that they share with the source, so the tail moved between groups of the full node | Rank by all members | Under 1.5 |
| 32 KiB buckets: about 0.25 bytes moved per byte | A tail took up to 256 KiB plus 5 s of history along, and spreading gave load back to nodes that rotation had relieved | 32 KiB plus 1 s unless urgent; a fuller target needs a twofold gain (made together) | About 0.04 |
| 3 to 100 nodes: data max/mean 4.1 after 57 s | Rebalancing took a group's first four ranges, often tiny ones | Take the largest | 2.3 |
| The same | Load goals came first, and each of their moves restarted the 4 s wait | Large imbalances first; try the next goal after a refusal | 1.25 |

Each result is one run.

## Wrong leads

The first 100-node runs lost most of their throughput, which looked like a placement loop. Handoffs had
stopped by then. The load generator had one insert thread for hundreds of clients, on a machine that was
oversubscribed. Unpinned, 600 processes also queued on some cores while a fifth of the machine was idle,
so the benchmark pins them.

## Open

- The default policy misses the target of 1.3 for bytes on disk in two runs of three, although its data
  is within 1.15. In the first run the figure went from 1.17 to 1.44 in 11 s, which suggests files that
  await deletion rather than placement. That was not confirmed.
- Disk use lags data. A minute after the growth above it was 2.3 times the mean on the oldest nodes, and
  1.5 eight seconds later, as their files were reclaimed. Placement does not react to it, or it would
  move the same excess twice.
- Steady state was not measured with 32 MiB buckets. 100 of them per node on 20 nodes is 14 GB of records.
