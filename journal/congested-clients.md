# A congested client sends less

[congested-client-collapses](bugs/congested-client-collapses.md) later replaced the window of each client by one for each I/O thread.

## Problem

A writer machine that ran short of CPU time delivered under a tenth of its inserts, and stayed so. It took its late replies for failures: it polled for leaders, resent, took relays, and replaced all its connections.
With TLS, each of those steps needed further handshakes. All figures are model-run.

## Design

| Cause of the lateness | How the client knows | What it does |
|---|---|---|
| Its thread | Its timers fire late | Stalls, look-ups and timeouts wait four times that longer, and it takes no relay from a look-up |
| Its thread, lastingly | A loop iteration takes over 200 ms | It starts only the calls that fit, and refuses those that have waited for two fifths of their timeout. Iterations used to grow until every write missed its deadline |
| Its link | TCP retransmits requests that are answered later | All small requests share one window. TCP's own cannot help: each of hundreds of connections has one packet in flight |
| A NAT that has lost its state | A new connection is answered before the old one | It replaces the old ones |

Late replies alone were rejected as the link's signal. Two slow nodes would then shrink the window, and their requests would occupy it.

## Results

`bench/congestion.py --nodes 12 --writer-cores 1 --writers 200 --insert-rate 2000 --scan-rate 10 --fault-time 10 --seconds 29 --link-mbit 4 --busy-processes 12`, on a machine that other jobs also loaded.
The mechanisms were measured only together. The previous build had not recovered from its cold start when any of its three faults began, so its column shows that collapse too.

| Fault of 10 s | | Before | After |
|---|---|---|---|
| `cpu`: a twentieth of a core, enough for about 400 inserts/s | Goodput | 147 | 425 |
| (one run each) | New connections | 61 | 3 |
| | Normal again | Not within 8 s | After 2 s |
| `link`: enough for about 1,300 inserts/s | Goodput | 474 | 982; 1,155; 1,048; 1,074 |
| (one run, and four of three variants) | Normal again | Not within 8 s | After 2 to 4 s |

A write counts in the second of its call, so the link's goodput includes writes that succeeded just after the fault. In the first 6 s of the fault it was 580 to 970.

With `zone-kill`, `zone-pause` and `zone-cut-off`, no insert failed (one run each). With `quorum-loss`, the longest write took 5,053 ms of its 5 s timeout, including the generator's own delay.

### Costs elsewhere

Alternating runs of two builds that also differ in other work.

| Benchmark, records/s | Before | After |
|---|---|---|
| `bench/bulk_loaders.py --records 1500000 --threads 4`, 4 loaders | 100,308; 98,605 | 104,118; 99,777 |
| 256 loaders | 79,477; 76,838 | 81,851; 75,684 |
| `bench/overload.py --threads 3 --writers 1000 --seconds 12 --factor 5`, thousands | 84; 96; 76; 74 | 79; 84; 96; 62 |

Without the limit on an iteration's calls, the last row was 116 and 87. So that limit no longer applies while the thread paces its starts, after which the row was 83 and 93.
Nor does it apply if 4,096 calls would take at most 500 ms. With 1,000 clients per thread and 240,000 inserts a second offered, full iterations took 100 to 420 ms. The limit split them,
into 3,804, 292, 695, 1,288 and 479 calls in one trace, because a short remainder was charged for the replies to its predecessor. That exception's effect on goodput is unproven: on the loaded machine, every build varied between about 20,000 and 80,000.

## Tried: fewer look-ups and a smaller window

[These changes](congested-clients.patch) were **not adopted**, because of [a run on 200 servers](#why-it-was-not-adopted). With the design above, the kernel still ends about 2,000 of 2,400 connections, because one of their packets was dropped for 6 s (`TCP_USER_TIMEOUT`). The link is a third too slow, yet a sample of one variant had 76% of the packets dropped.
In the first 2 s the client sent 10,000 packets a second instead of 4,200. The variants below show that look-ups started this: each stalled write asks up to three nodes, 50 ms apart, and the link's queue takes 100 ms.
They also made the losses last. TCP joins the stuck messages of a connection into one large packet, and a full queue admits small packets first.

| Cause | Change |
|---|---|
| The first retransmission is a tail loss probe, which `tcpi_retransmits` does not count | A packet that is unacknowledged 200 ms beyond the round trip counts too. A request is checked every 100 ms |
| Look-ups began before the retransmission could be answered | For such a request they wait five recent latencies, run one at a time, and pause after a slow answer |
| Only answered requests counted, and few were answered | Every retransmission raises the rate. One answer then confirms it, which a failed zone never gives |
| Half of the pending requests was no limit, and 200 windows of one request exceed the queue of 130 packets | The window starts at 1, and can fall to a quarter: a gap between requests |
| A dozen deliveries ended the congestion, and released the whole backlog | About 30 do |
| Resends and trial connections | None for some seconds after a confirmed loss |

Each variant ran once, with switches in a throwaway build. A writer that shared its core with other jobs did better in every variant, so only large differences mean anything.

| Variant | Closed connections |
|---|---|
| A counter of retransmissions as the signal, and no early end | No gain: over 1,000 |
| That, from the first loss on | 1,150 |
| That, with a window down to a quarter, and no look-ups, resends or trials: the bound | 2 |
| The bound, with look-ups | 1,190 |
| The bound, with resends | 19 |
| The bound, with trials | 44 |
| An answer that the leader is active suspends look-ups | No gain |
| A lone silent connection gets its trial only after 2 s | No gain |

The same command, with both builds side by side, at a load average of 40 to 90 on 32 cores. The first three runs preceded the two corrections below.

| 4 Mbit/s for 10 s, five runs | Before | After |
|---|---|---|
| Closed connections | 2,007; 2,090; 2,117; 1,859; 1,265 | 9; 92; 110; 30; 6 |
| Goodput in the first 6 s | 965; 862; 791; 1,007; 1,123 | 1,651; 1,407; 1,405; 1,499; 1,446 |
| Failed inserts | 12,938; 7,587; 8,505; 7,353; 6,873 | 4,516; 5,088; 5,000; 5,121; 6,945 |
| Insert p99 in seconds 4 and 5 afterwards, ms | Failed; 64; 163; 228; 859 | 283; 50; 107; 233; failed |
| Longest write, ms | 6,169; 5,651; 5,579; 5,822; 6,228 | 5,050; 5,458; 5,136; 5,562; 6,078 |

The goodput exceeds the link's 1,300 because writes count in the second of their call, and queued ones share requests. A build between the corrections closed 390 connections against 2,224.
These builds suspended trials for 5 s. The final one does for 3 s, so that a call still has time for a trial. Its one run, on an overloaded machine, closed 316 against 1,336, with a goodput of 870 for both.
In a further run at a load average of 90, the writer also lacked CPU time, and both builds had a goodput of 410 and closed about 700.

| Costs, one run each; the first and last before the corrections | Before | After |
|---|---|---|
| 4 writers instead of 200: goodput; closed connections | 1,659; 7 | 1,447; 1 |
| 30 writers, and every 64th packet is lost: insert p99, ms | 103 to 126 | 92 to 121 |
| `zone-cut-off`: failed inserts; p99 just after it, ms | 0; 64 | 0; 374 |

**Two wrong rules** failed `HotRouteTest`. Delaying the look-ups of all stalled requests kept clients of a saturated leader from their relays. Pausing after an unanswered look-up stranded a client whose three contacts were in a failed zone.

### Why it was not adopted

One build had these changes and [a new rule for transfers](slow-leader-of-a-busy-group.md). It ran once on the same 200 servers as three other builds, and was the worst by every measure.

| | Unchanged | These changes | Two builds with other changes |
|---|---|---|---|
| Failed inserts: cold start; steady load; a zone fails | 2,880; 0; 0 | 10,899; 3; 4,025 | 7,027; 0; 0 and 1,414; 0; 5 |
| Steady insert p99, ms | 198 | 313 | 173 and 134 |

Such runs are noisy, but neither change could be excluded as the cause. A stalled or saturated virtual machine does not acknowledge packets either, so the more sensitive signal may mistake two such servers for a congested link.
The next run should have these changes alone, and count the clients' congestions.

## What remains

- **A congested link still loses most connections,** so that target is missed. The changes above would keep them only with a long queue. With `--queue-ms 10`, 1,889 closed against 2,134, and the goodput was 723 against 728. Look-ups are then answered promptly, and a single loss is repaired before the first check.
  A client with ten requests a second needs about a second to tell its own losses from a failed zone's. A counter of retransmissions would show single losses, but was measured only with the long queue.
- **Too little CPU time keeps all connections, but not the other bounds.** With 0.04 cores, both builds had a goodput of 70 to 700 in the first 6 s and writes of up to 6 to 10 s, in three runs on an overloaded machine.
  The generator shares that time, and 2,000 calls a second must be created and refused. In nearly every run of either build, almost no insert succeeded for 2 to 4 s. That was not traced.
- 200 TLS writers that start on a fifth of a core do not catch up. Their own slow handshakes look like slow seeds, so they ping all of them.
- A call can still return late by a part of a loop iteration. In the simulator, where threads are never late, no write exceeds its timeout while two of three zones are lost (`UnreachableMajorityTest`).
- Streams on a slow link have [another cause](bugs/slow-link-streams-fail.md): replies that were requested and cannot be withdrawn.
