# Load control on the server

## Problem

In 0.4.0 an overload created traffic. A leader refused writes once its oldest one was 400 ms old, after it had paid for receiving them.
256 bulk loaders stopped one group of a 600-server fleet for two minutes, a node took 558 MB under `--memory-limit 256MiB`, and one import
multiplied dispatchers' p99 by seven. [docs/internals/load-control.md](../docs/internals/load-control.md) describes the replacement.

"Local" runs shared a 32-core machine with a load average of 30 to 80. "VMs" are one-core virtual machines. Figures are single runs unless listed.

## The signal

| Candidate | Finding |
|---|---|
| The loop's CPU time | A VM that was 91% busy had 22% in rpstore. The rest was its network tunnel and steal time |
| Queue delay from the kernel's timestamp | **Wrong guess: that it shows every overload.** On that VM it was 0.0 to 0.2 ms even for the slowest 1% of scans: packets queue before the timestamp. It rose, to 27 ms, only at 100% |
| Busy share of the usable CPUs, from `/proc/stat` | Sees the tunnel, but also other programs. So by itself it never starts the pacing of small writes |
| **Receipt to reply of a write** | A commit crosses the tunnel twice, a link, a follower and two disks, so it meets every queue. Its minimum over 50 ms ignores bursts and the wait for a round |

The base latency that is subtracted first rose by 1 ms a second, to follow a path that had become slower. After a minute of overload it had
absorbed the queue: the mean delay was 63 ms instead of 28. It now rises only when the load cannot be reduced further, and never includes the
time in the sockets.

## Pacing

Two thirds of a small write's cost are its packets, so a refusal saves little. `retry_after` is therefore on successful replies. A queueing model
with a capacity of 10,000 requests/s and 5,000 closed-loop clients:

| How `retry_after` falls without a queue | Requests/s | Queue, mean / p99 ms | Back at 0 after |
|---|---|---|---|
| No pacing | 10,000 | 495 / 495 | |
| By the unused part of the rate that was measured at saturation | 10,000 | 28 / 42 | 1.6 s |
| Faster with time, over 1 s | 10,000 | 85 / 220 | 1.0 s |
| Faster with time and with the distance from the target, over 1 s | 10,000 | 40 / 104 | 1.5 s |
| The same over 2 s (**1.5 s is chosen**) | 10,000 | 25 / 56 | 2.0 s |
| That, and rising twice as fast | 9,718 | 63 / 185 | 1.6 s |

The second row was built first. Its estimate of the capacity was stale once relays had multiplied the capacity, and clients then stayed paced for over 4 s.

Four more first attempts failed:

- **A floor of 1,000 requests/s per group.** It disabled pacing on a slow machine. Pacing now starts at 64 queued requests, which does not depend on the speed.
- **A pacer per group that aimed only at the queue.** At ten times the load on 60 VMs, goodput rose from 369,000 to 456,000 inserts/s, but every
  machine stayed 100% busy, and scan p99 was 313 to 2,179 ms. Scans need idle time, not only a short queue. The pacer is now per node, and after a second of
  overload it steers towards 75% busy if there are scans.
- **The 75% target for relayed requests.** They already share packets, so pacing left a hot leader 77% busy, and `retry_after` wound up to a second
  without any queue (fleet model, after the loss of a zone). Only direct requests now count for that target, and insert p99 from three seconds after
  the fault fell from 470-1,250 ms to 83-99.
- **Pacing without telling the failure detector.** Writes that took over 250 ms made their clients look for a new leader, and the look-ups took half of the CPU.
  With 1,000 writers on three simulated nodes, four seeds had 3 to 13 elections and 25,000 to 39,000 look-ups. With the stall threshold raised by twice the
  recent `retry_after` they had no election, under 2,000 look-ups, and stored 29% more. Four times gained nothing further.

With the pacer per node and the clients' total rate limit, ten times the load on 60 VMs gave 517,000 inserts/s (reference: 287,000), and scan p99 went from 55/74/166/169
to 195/176/295/233 ms (reference: 691/1,027/826/1,227). **Small scans still miss the factor of two.** The median machine was 92% busy, not 75%. We did not find out whether
the 10 s were too short for the controller or the minimum share was too large.

### Reaching the busy target sooner

Both were causes. The fleet model's `overload-small` reproduces the miss: the median server was still 86% busy after 10 s. The busy term raises `retry_after` by at most
half per second, starting from 20 ms, and the clients' slots limit nothing until it is several hundred. With a minimum share of 250 instead of 1,000 direct requests/s,
the target was reached, but only after 6 s. Scan p99 in ms of the two smallest classes, over the surge and the next 4 s, with about 350 scans each. Without a surge the pooled p99
is about 25. The sections of the table are different builds of the other components.

| Rule | Seed 1 | Seed 2 |
|---|---|---|
| As above | 176 / 183 | |
| A share of 250 | 163 / 160 | |
| One multiplicative rule for delay and busy fraction, with a time constant of 500 ms and no entry at 64 requests | 142 / 128 | |
| 200 ms upwards and 500 downwards, with that entry | 123 / 121 | |
| 100 ms upwards, without it | 70 / 53 | |
| *Second build:* 100 ms upwards, with it (design A) | 112 / 90 | |
| *Third build:* the old rule without its wait of a second | 157 / 176 | 169 / 145 |
| A start at 1 s per second, then a proportional decrease; a share of 1,000 | 92 / 92 | 126 / 142 |
| The same with 250 | 94 / 74 | 90 / 110 |
| *Fourth build:* that start, ended by a shrinking queue, then the old rule; 250 | 131 / 142 | 131 / 207 |
| The same with 1,000 (design B, chosen at first) | 116 / 97 | 126 / 176 |
| *Fifth build:* design B | 128 / 136 | 139 / 180 |

Design A ran on 60 contended VMs, once, together with changes to the client and the relays:

| | Old rule | Design A |
|---|---|---|
| Scan p99 before the surge | 29 / 35 / 48 / 56 | 35 / 41 / 78 / 173 |
| In it | 267 / 257 / 447 / 389 | 180 / 198 / 326 / 578 |
| From 2 s after it | 71 / 80 / 136 / 169 | 33 / 39 / 62 / 69 |
| Inserts/s in it | 542,000 | 442,000 |

It has the fewest constants, and was rejected for two reasons:

- A client reacts to `retry_after` only one pause later. With 5,000 closed-loop clients the queueing model oscillated between 1,800 and 9,500 requests/s.
- A few slow VMs were 85% busy at the normal load. Insert p99 stayed at 0.3 to 1.9 s for 18 s beside four loaders, and until 9 s after the surge. We attribute that to
  the share of 250, which is below a server's normal load, and kept 1,000.

**Neither design meets the factor of two.** The slowest scans are those of the first second, before any feedback has acted, and a tenth of the scans decide a p99.
A limit would have to be in place before the surge.

### Pacing a sustainable load

Design B paced `bench/full_load.py`, whose 16 nodes are 85% busy without any overload. At 19,000 requests/s per node, 64 queued requests are a delay of 3 ms, and one
read in a hundred waits over 20 ms. Both entry conditions thus held at the normal load, and the start then raised `retry_after` by a second per second.
Three changes followed: pacing starts only above the delay target, a read counts as delayed from 50 ms, which is the scans' target, and the start is deleted.

| Idle 32-core machines, three runs | Paced replies in 12 s | Insert p99, ms | Scan p99 of the largest class, ms |
|---|---|---|---|
| Design B | 368,000; 853,000; 1,169,000 | 1,090; 987; 1,619 | 68; 53; 83 |
| 0.4.0, alternating with it | | 145; 80; 319 | 42; 23; 35 |
| **The three changes**, and [longer rounds](replication-rounds.md#full-rounds) | 42,000; 32,000; 70,000 | 374; 332; 367 | 48; 39; 45 |
| That, with a delay target of 50 ms, and 25 for credits | 0 | 438; 367; 1,027 | 59; 41; 64 |
| 0.4.0, alternating with these two | | 75; 126; 136 | 29; 36; 32 |

**Wrong guess: that pacing was the whole regression.** Without any paced reply, insert p99 is still about three times that of 0.4.0. The servers and the load generator use
7 to 9% more CPU time, and both are close to saturation. A profile of unbatched inserts has no single cause. Its largest increases are `recvmsg`, which
the kernel's timestamp needs, and the look-ups in the deduplication table, each about 1% of the server's time.

The changes one at a time, in the model's `overload-small`. Scan p99 of the two smallest classes, and its range over the single seconds from the fifth of the surge to the tenth:

| Rule | Seed 1 | Seed 2 | Seconds 5 to 10 |
|---|---|---|---|
| Design B | 128 / 136 | 139 / 180 | 22 to 75 |
| Entry only above the delay target | 128 / 136 | 139 / 180 | |
| No start | 131 / 136 | 139 / 153 | |
| Both, and reads are delayed from 50 ms | 131 / 136 | 139 / 153 | 21 to 80 |
| That, with a delay target of 50 ms | 134 / 207 | 145 / 195 | 24 to 82 |
| Design B without any busy target | 134 / 191 | 128 / 183 | 58 to 124 |

The start did help the third class, whose p99 is about its slowest of 100 scans: 228 and 232 ms with it, 332 and 312 without. With 0.4.0's one-machine figures
at stake, that was not enough to keep it. In eight seeds of `busiest-route-small`, the old rules failed 53,000 inserts and the new ones 45,000. The median of the second class's p99 was
279 and 226 ms, with a range of 60 to 1,070 between seeds. Two seeds alone had suggested a regression.

### Which rules can be deleted

The aim was 18 constants on a node. A strict count gave 44 rather than the 38 that were documented, and 39 remain. The aim is missed: most of the others are bounds on memory, or have a gain below.

The last count, during the work on 0.6.0, gave 97 tuned constants: 44 on a node, 30 for a client's writes and 23 for its reads. Write relays had 29 more, and shared
look-ups 10. It left out size limits, striping, connection warming, the streams' transfer window and the suspension of look-ups.

| Deleted rule | Result | Decision |
|---|---|---|
| A second of overload before the busy target applies | No loss (the table above) | Deleted |
| Bulk writes yield to paced small ones; the limit halves when it yields; a separate period of 32 ms; separate sample periods for delay and busy fraction | Not measured singly. The saturation tests pass | Deleted |
| The start of pacing at a second per second (two constants) | Above | Deleted |
| The size of a full round | [Fewer syncs](replication-rounds.md#full-rounds) | Deleted |
| The slow growth of the credit limit while it yields | Scan p99 of the smallest classes beside four loaders in the model: 54/51 and 25/43 ms without it, 38/78 and 37/70 with it | Deleted |
| One delay target for writes and reads | It paced a sustainable load (above) | A constant was added |
| The busy target | Scan p99 late in a surge doubles (above) | Kept |
| No accelerating decrease above 56% busy | No difference in the fleet model, but the queueing model oscillates: 9,700 requests/s and a queue of 80 to 120 ms, for a target of 7,500 | Kept |
| The accelerating decrease of `retry_after` | Mean queue of 73 to 109 ms with 5,000 clients, against under 40 | Kept |
| The base latency's gain of 1/8 | The credit limit does not stay at its minimum under a standing queue | Kept |
| The entry at 64 queued requests | Faster in a surge (above); stalls and slow disks were not measured | Kept |
| Credits in replies | Four loaders: 48,700 against 48,400 records/s. One sequential loader: 25,700 against 27,800 | Kept |
| The delay target of bulk writes | 256 loaders on limited links: 35,600 against 44,400 records/s | Kept |

## Credits

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How a client waits | A request that the node holds until it has room | Polling, which is traffic. Holding the reply to a write, which turns a stored write into an unknown one. Granting a time slot, which needs an estimate of the rate |
| Scope | The node | The group: the link and the core are shared |
| A large write without a credit | Executed if there is memory | Refused, although its cost is already paid |

`bench/import_interference.py`, local. Scan p99 in ms, by size class:

| Build | Alone | Beside the import | Imported records/s |
|---|---|---|---|
| 0.4.0 | 6/7/15/18; 5/5/12/11 | 17/20/41/46; 22/23/58/59 | 877,000; 731,000 |
| The limit falls to 128 KiB when scans queue | 6/7/13/14; 5/7/14/19 | 35/42/72/57; 17/17/38/43 | 417,000; 768,000 |
| And it is then granted only once per 16 ms | 10/10/25/40 | 11/12/24/40 | 142,000 |
| **Once per 32 ms** | 7/9/19/23 | 9/12/18/33 | 80,000 |

**Wrong guess: that a small window is enough.** With a round trip of a millisecond, 128 KiB still saturates a core. Only a rate leaves idle time. The period later
became 32 ms, because a VM is saturated at 30 MB/s of traffic, and a leader sends each byte twice. An import without scans is not limited in rate.

### Yielding only to delayed reads

For a while, a busy node limited its bulk writes not whenever it had any scan, but only after a scan had waited over 20 ms for the loop and its barrier. Local runs of
`bench/import_interference.py --records 1000000 --seconds 8`, of which the second row ran beside a test suite:

| Rule | Scan p99 alone | Beside the import | Imported records/s |
|---|---|---|---|
| Any scan | 3/5/7/10 | 7/7/13/12 | 208,000 |
| A delayed scan | 8/9/29/14 | 19/20/39/50 | 306,000 |
| The same, again | 2/3/5/7 | 18/20/28/57 | 503,000 |

That took the largest class to or past its target of 50 ms, so **bulk writes yield to any scan again**. Only small writes, which have a latency target of their own, wait for a delayed one.
The import's cost to the scans had been blamed on the larger credits of the same commit. [The one-machine results](one-machine-results.md#against-050) have the final figures.

### 256 loaders

They keep 1.15 million records pending, which collect at the slowest leaders: in a model of 60 servers, 88% of the refused parts waited at three groups. No order of
credits helps a leader whose queue exceeds its rate times the timeout, so we tried to raise the rate. Records/s in the model:

| Credits | 48 loaders, 12 servers | 256 loaders, limited links |
|---|---|---|
| The limit is divided among all waiting clients; a target of 10 ms | 171,700 | 44,400 |
| 20 ms | 183,300 | 45,700 |
| And always a quarter of the limit | 197,800 | 46,800 |

On 60 VMs, design A's build had such quarters at 10 ms. It stored 50 million records in 33 s and resent 538,000, against 26 s and 121,000. The cause was not isolated. A later build, with 256 loaders on limited links, seed 1:

| Credits | 3 servers; share of what four loaders store | 12 servers; the same | Unknown outcomes on 12 |
|---|---|---|---|
| Quarters, 10 ms | 45,800; 92% | 201,100; 140% | 898 |
| **Divided, 10 ms** | 46,200; 93% | 205,600; 144% | 0 |
| Quarters, 20 ms | 47,500; 91% | 210,300; 146% | 150 |
| Divided, 20 ms | 47,200; 90% | 213,600; 149% | 0 |

The differences are small, and the VMs favoured dividing, so the limit is divided again. A target of 20 ms would leave small writes no margin below their own. Up to 18,000 records on 12 servers also end as `unavailable`. In every row
records expire unsent as `overloaded`, even with four loaders: 256 loaders keep 1.15 million pending, which three such servers need 25 s to store, and the timeout is 2 s.

What remains is to move ranges away from leaders with many waiting bytes, which the busy fraction does not distinguish from other busy ones.

### Unused credits

512 closed-loop writers with batches of 100 need many credits of 5 to 8 KiB. Three local nodes, in thousands of records/s, with 0.4.0 at 393 to 600 in between:

| Build | Rate | Cause, from a trace of the pool |
|---|---|---|
| First version | 262 to 350 | Nine tenths of the limit were credits that nobody would spend |
| A write spends its client's newest credit | 138, 268, 316 | The same. Also, a brief pacing of the load's small requests limited its large ones for a second |
| **And credits in replies have their own bound, a request that turns out small spends its credit, and bulk yields only to lasting pacing** | 424, 407 (0.4.0: 430) | |

We first blamed the load generator, after misreading `top`. This load still costs 7.8 and 8.3 µs per record against 6.8: a credit is a round trip, and shorter queues make
smaller rounds (3.4 syncs per 1,000 records against 1.6).

A profile of b25cd5a agrees. In three alternating runs it took 7.8, 8.1 and 7.6 µs per record, and 0.4.0 7.0, 6.9 and 7.2. In the first pair, the event loops' kernel time rose from
9.4% to 17.7% of the samples, which is 0.7 µs of the difference of 0.8. Their time in our own code rose by 0.2 µs, and compaction's fell slightly. The remedy to try is fewer credit requests, not cheaper records.

## Memory

Three local nodes with `--memory-limit 256MiB`, offered 600,000 inserts/s in batches of 100. Largest resident set:

| Build | MiB |
|---|---|
| Writes in progress bounded, with the 0.4.0 client | 601 |
| Sequence intervals and credits in the client, budgets from the limit less 128 MiB, and no retention of freed memory above half of the limit (1,200,000/s offered) | 340 |
| And a reserve for Raft logs that scales with the limit | 245; 177 with unbatched inserts; 330 at 1,200,000/s |
| Rejected: all budgets halved again (1,200,000/s, as below) | 294; 270 with a collection every second |
| **The collection, and bulk writes yield above 80% of the limit** | 243, 232 |

We had suspected the request queues. A heap profile of the first row had 400 MB: 116 in deduplication tables and 30 in their copy for a checkpoint, 107 in
Raft logs, 54 in memtables and 31 in a compaction. The changes of the second row were not measured separately. At 330 MiB only about 216 were live, and no part was over 46, hence
the feedback. It costs a fifth of the throughput at that limit (349,000 to 270,000 records/s). With 200 clients that together ask for 1,500 scans of 50,000 records a second, a node took 168 MiB.

## Replies

Pausing a socket is not enough, since one read can hold a thousand scan requests, and their replies come after the barrier. So a scan also waits, between
its barrier and its first block, for its own connection. A single queue for the node's budget would let a few paused clients block all others.
