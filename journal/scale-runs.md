# Measuring 600 nodes on one machine

## Problem

The first 600-process runs missed nearly every latency target, on a machine that was also compiling. We
could not tell the product's faults from the machine's. The final figures are in
[addressing-at-600-processes.md](addressing-at-600-processes.md) and [one-machine-results.md](one-machine-results.md#cost-per-node).

## Reserved cores were not enough

| 600 nodes, `scatter`, 32 KiB; p99 ms | 24 reserved cores, one disk, other jobs at idle priority | Idle machine, tmpfs, 45 minutes of later commits |
|---|---|---|
| First scan of 5,000 new clients | 1,134 | 33 |
| Wide scan | 307 | 36 |
| Scans that met a split or move | 23 | 8.5 |

Profiles of such runs at 200 nodes were flat: wake-ups, loopback sends and cache misses, with a fifth of
the samples in compilers. Rehearsals were good for counts, and found these:

| Symptom | Cause | Change |
|---|---|---|
| 2,000 new clients sent 3,000-3,800 hedges | A first request opens up to three connections, and was hedged after 20 ms; each client has its own budget | The delay starts at 75 ms until two replies have arrived. Starved 600 nodes then saw 0.8 hedges per client instead of 1.5-1.9, and the idle machine 2 in 5,000 |
| Stale scans took up to 28 forwards | Probably followers that lagged behind a handoff, and sent the scan back to the index page | After two forwards a scan prefers the leader. p99 fell from 4 (200 nodes) to 2 (600), but the maximum is still 11 |
| 21 of 79 held writes exceeded 20 ms | The count included the closed-loop preload | The script counts from the end of the preload |

## Considered, not built

- **Seeds that cache page entries for a second.** At best it saves one connection in five, and the
  client's threads were saturated too.

## Second pass

| Symptom | Cause | Change | Result |
|---|---|---|---|
| `scatter`, 32 MiB: scans that met a move took 39 to 157 ms | [Page faults on the tail's new nodes, and large chunks](handoff.md) | A hot tail stays; smaller chunks | 10.6 ms, against 11.2 without splits |
| 0.22 bytes moved per byte; disk max/mean 1.9 to 3.6 | [Tails stayed too long; obsolete files did too](node-load.md) | Urgent rotation; prompt deletion | 0.048; 1.27 to 1.82. The run was also 400 s instead of 110. From second 60 to 110 it moved 0.15, with disks at 1.7 to 2.2 |
| An idle node with 72 MiB | [The allocator](allocator.md) | Retention only under requests | 37 MiB |
| Profiles of 600 nodes showed costs that grow with the cluster | A pass over all groups each second, one over all nodes per relay window, and a gossip look-up per Raft message: about 6% of the samples | Rarer, skipped and filtered | Not timed |
| Draining 97 of 100 nodes never ended | Surplus groups took all 24 memberships of the other three, so no retained group could move there to receive their buckets. The test with 20 nodes had passed | They get only 12 | 19 s |

All of these are single local runs, not alternating ones.

**A second control for hot tails.** The one with a single large bucket reads one group, and 32 KiB buckets spread
the same records over up to 12. Scanning those very buckets without inserts separates the two effects. Against
that control the ratios are 1.5 and 1.9, instead of 2.8 and 2.6. Traces show the rest: a stale image costs one or
two more round trips, each to a node with no connection yet.

**A barrier that asks one peer first** was built for scans of 64 or more nodes, with the other peer asked after
10 ms. It should have saved 40% of their messages. At 220 nodes, one run each, the median was 25 to 27 ms with it and
22 to 25 ms without, and the servers' CPU time per scan did not fall. We dropped it.

## Third pass

The host's CPU may differ between passes. Unless stated, figures are single runs on reserved cores of a busy machine.

### New clients: no regression, but stalls in the kernel

Under `scatter` with 32 KiB buckets, their p99 had risen from 33-51 ms (0.2.0) to 71-112 ms (0.3.0). Both binaries in turn, at
600 nodes, three bursts each:

| Binary | p99 ms | Server CPU seconds per run | Other work |
|---|---|---|---|
| 0.2.0 | 95, 46, 51 | 52 to 55 | Almost none |
| 0.3.0 | 51, 88, 207 | 59 to 62, in runs 17% longer | Builds at idle priority start |
| 0.2.0 | 2,605, 1,974, 1,788 | 65 to 80 | Builds on every core |

The fourth run timed out. One binary varies more than the two differ, so the suspects (memory release, checkpoints, the
preference for leaders) were not needed as an explanation. Two other things were:

- **The descriptor table.** Linux doubles it on demand, and in a process with several threads it then waits for an RCU grace
  period, as does every other thread that opens a socket. A loop of `dup` showed stalls of 15 to 68 ms at descriptors 256, 512 and
  so on up to 16,384. A burst crosses nine such bounds, and one client's first wide scan crosses four. No profile shows it,
  since nothing runs. An event loop now grows the table once, when it is created.
- **Idle priority is not idle.** A Linux autogroup's scheduler weight is divided among its busy CPUs, so on 32 cores our 600 processes had
  only about twice the weight of a build at nice 19. With the run's own weight raised, 225 nodes on 12 cores gave 27 and 40 ms at a load
  average of 210.

### 19 forwards

We had blamed followers that lag behind a handoff, twice. A log of every hop showed none. All seven chains that we read followed a page
split: a node with the old bounds sent the request to an old holder, which had the new bounds and sent it to a new holder, which might still
have the old ones. Gossip is paced at 200 ms a step while tables change, so that lasted for over half a second. Both holders have the
entries, so a node now answers a forwarded request from whatever entries it has.

Stale clients also sent 8 messages for a scan that needs 3, because each fetched 16 index pages at its second miss. The number now doubles from 1.

### 4.6 groups per tail scan

The suspect was urgent rotation, but of 148 moves in 12 s it made 6. Spreading made 121: a read counts for the bucket in which it starts, so each bucket
that split off a tail looked like a read hot spot for a second. Moving it relieves nobody, as the scan still ends at the tail. Its reads now count for
the tail for 10 s. Another 20 moves rebalanced a cluster that held 6 MB; a node under 64 buckets and 2 MiB is now never full. Together, at 120 and 150 nodes:
3.3 to 1.2 groups per scan, and 148 to 31 moves.

### The saturated generator

Its writer threads run at nice 5, and `placement.py` let them share every core with up to 40 servers. It now reserves cores for them.

### A burst is limited by cold wake-ups

With the descriptor table fixed, 600 nodes beside builds still gave 88 to 142 ms. A profile at 225 nodes showed the nodes' cores 67 to 86% busy, against
about 25% when idle, and the clients' at half. That is about 3 ms of server CPU per first scan, for about twelve wake-ups of processes whose caches are cold. The
profile was flat, with `operator new` at 8%.

| Attempt | p99 ms | Kept |
|---|---|---|
| 225 nodes: none, first and last in the series | 134, 46, 43; 36, 29, 29 | |
| One neighbour per side in a scan's IAM, instead of eight (all later rows too) | 36, 163, 81 | Yes, since it is less work. The gain is unresolved |
| No address space randomization, so that processes share branch predictions | 57, 41, 35 | No |
| Huge pages for the heap | 49, 42, 25 | No |
| `SCHED_BATCH` | 80, 67, 57 | No |
| 600 nodes, one cluster, in turn: each node on one of 24 cores | 74, 78, 68 | Yes |
| On a set of 4; of 24; of 13 out of 26 | 97, 99; 71, 145; 78, 128 | No |
| Nodes and clients on all 32 | 27, 62 | As a second figure |
| A new client's barrier asks one peer first, which saves two wake-ups | Not timed by itself | Yes |

The noise exceeded every single gain, so we cannot say how much of the final 8 to 42 ms is due to the code and how much to an idle machine.

### Final run

It missed two targets: five broadcasts in 20,000 first requests, and hot tails of 32 KiB at 1.58 and 1.64 times their control. Against the second pass, these are easier: new clients meet a fresh cluster, and the
pinned bursts follow three others; held writes run at 6,000 inserts/s instead of 10,000; wide scans take three times 6 s instead of 10; hot tails warm up
for 4 s and have a new control; the disk run's generator has its own cores; and reads of tmpfs files no longer go to a worker, which helps no real disk.

Failures on the way: two 600-node disk runs on 12 server cores beside the simulator saturated them (one ended in a `status` timeout, after thousands of elections).
Growing a 32 MiB `scatter` file by 2,000 splits ran at 100,000 records/s and would have taken 27 minutes. Repeated wide scans at first reported violations,
because the script loaded a second dataset under the same route.

## Fourth pass

[Page handovers](index-pages.md#broadcasts-while-pages-change) and [pushed IAMs](hot-tail-scans.md#pushed-iams) removed those two misses.
[addressing-at-600-processes.md](addressing-at-600-processes.md) has the run at 07ab5e1. Rates and controls are those of the third pass. To save time, bursts and wide scans ran once
instead of three times, and stale clients of 32 MiB buckets were left out. Other jobs were still running when the first hot-tail control began.

| Other runs, all on a busy machine | Result |
|---|---|
| New clients, `balanced`, 32 MiB, 24 cores in all, before the change | Scan p99 51, 31, 74, 61 ms; 1 broadcast; up to 5.3% of the look-ups on one node |
| The same after it | 35, 32, 64, 48 ms; none; 2.7% |
| `scatter`, 32 MiB, growing toward 2,000 splits on 12 cores | Stopped at 453 splits after 5 minutes. A second run measured clients at 252 |
| 1,000 nodes at 7b4abd8 | Serving after 21.5 s; 0.68% of a core; 19 MiB, at most 55 |

We had blamed the slow growth on the generator's single thread and scattered batches. With both changed it was still only about 150,000 records/s: the
nine cores of the nodes were never idle, and the generator mostly was. The growth of the other stale-client runs is burstier per route since that change.

## Open

- **The 600-node disk run saturated** from second 125 to 290, failed 48,546 inserts, broadcast three times, and recovered under the same load. Nodes averaged 3.37% of a core
  and 131 connections, against 2.95% and 96 at e531b30. Their logs were not kept. The 31 source commits in between include pushed IAMs, more page holders, suspicion of
  silent members and leadership shedding; none of them, nor the host, is excluded.
- **Answering `status`** takes 18 MiB at 600 nodes, against 8 at e531b30. A new copy of the survey is the suspect.
- **Stale writers under `scatter`** needed a third forward at p99 once, which is within the target for moving buckets. It was not traced.

## An unexplained saturation

At 07ab5e1, with 32 KiB buckets and 20,000 inserts/s:
The 600 nodes used 20 of their 24 cores on average, and were saturated from second 125 to 290. The cause is not known. At e531b30 the same load took 18
cores and failed no request, with a p99 of 38 ms for inserts and 16 to 87 ms for scans.

## Beyond these sizes

This table is arithmetic, not measurement. It assumes 32 MiB buckets that are 60% full, 80 entries per
index page, three holders per page, and the 2 KiB per node and 0.4 KiB per page bound [measured with 0.4.0](one-machine-results.md#cost-per-node).

| Per node | 600 nodes, 8 TB | 1,000 nodes, 8 TB | 10,000 nodes, 800 TB |
|---|---|---|---|
| Groups; gossip neighbors | 6; 4 | 6; 4 | 6; 4 |
| Bucket replicas, and likewise index entries | 2,000 | 1,200 | 12,000 |
| Page bounds in gossip | 5,000 | 5,000 | 500,000 |
| Gossip memory | 3 MiB | 4 MiB | 215 MiB |
| Table that a starting node fetches | 0.5 MB | 0.7 MB | 34 MB |
| Data, uncompressed | 40 GB | 24 GB | 240 GB |

What breaks first, in order:

1. **Page bounds.** Every node holds all of them, so their cost follows the total data, not the data per
   node. At 800 TB, raise `bucket-capacity` to 256 MiB, which divides them by eight.
2. **Load samples.** A node receives about 260 a second, so at 10,000 nodes a sample is minutes old.
   Moves stay useful, because targets check offers against current figures, but more offers are refused.
3. **`init`, `status` and the broadcast fallback** each reach every node.
