# A congested client sends less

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

## What remains

- **A congested link still loses connections.** The kernel ended 1,600 to 2,200 of 2,400, because one of their packets was dropped for 6 s (`TCP_USER_TIMEOUT`). Over half of all packets were dropped.
  A loss counts only once its request is answered, so the window closes after most connections have a stuck packet. Counting unanswered requests would also limit clients when a zone fails.
  A longer timeout would keep the connections, but their retransmissions would pause for as long after the congestion.
- Trials replaced another 200 to 1,000 connections there. A new connection often wins by luck against one that is backing off.
- Not resending at all while the link is congested made no measurable difference, and was not kept.
- 200 TLS writers that start on a fifth of a core do not catch up. Their own slow handshakes look like slow seeds, so they ping all of them.
- A call can still return late by a part of a loop iteration: up to 0.5 s was seen on the link, and once 1 s. In the simulator, where threads are never late, no write exceeds its timeout while two of three zones are lost (`UnreachableMajorityTest`).
