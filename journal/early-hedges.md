# Early hedges, takeover, and one barrier per scan

## Problem

On 100 contended machines, 0.6.0's scan p99 was about twice that of a probe that fetches the same bytes over plain TCP and lets idle replicas take over: 131 against 48 ms for
50,000 records, and 50 against 18 for up to 100. The slowest scans spent 41 to 66 ms on requests that they gave up, and a third of the slow small ones were never hedged.
The hedge delay, a mean plus two deviations, was inflated by the stalls that it should hide, and 5% of the requests was too small a budget. All measurements here are model-run.

## Method

Three loads of the [fleet model](fleet-model.md). A throwaway patch read each variant from the environment and traced every request. Cells are geometric means over the seeds of p50 / p99 in ms,
for the four size classes. A p99 is uncertain by about 10%, and by more in the last class, since each change also shifts the handoffs.

    Stalls:    contended-small --duration 55 --scan-rate 120 --insert-rate 2000 --writers 60 --dispatchers 10 --set bucket-capacity 32MiB
    Busy:      light-load --servers 9 --routes 12 --preload 500000 --profile any-route --writers 100 --insert-rate 3000 \
                   --scan-rate 800 --dispatchers 40 --warmup 3 --duration 9 --set bucket-capacity 16MiB
    Overload:  the same with --scan-rate 1500 --dispatchers 4 --warmup 2 --duration 6

## Result

| Load, seeds | Build | Up to 100 | 10,000 | 40,000 | 50,000 |
|---|---|---|---|---|---|
| Stalls, 4 | Before | 3.0 / 25 | 4.2 / 28 | 19 / 66 | 24 / 61 |
| | **After** | 3.0 / 19 | 4.2 / 22 | 16 / 48 | 22 / 44 |
| | Without early hedges and takeover | 3.0 / 23 | 4.1 / 28 | 16 / 54 | 21 / 49 |
| | Without read positions | 3.0 / 18 | 4.2 / 26 | 19 / 65 | 24 / 55 |
| | Without naming the silent leader, which starts the log exchange at once | 2.9 / 19 | 4.1 / 24 | 16 / 55 | 22 / 40 |
| | Without takeover from a replica that is still sending | 2.9 / 19 | 4.2 / 22 | 16 / 49 | 22 / 40 |
| | Without term checks to a follower that is avoided | 3.0 / 18 | 4.1 / 23 | 16 / 48 | 22 / 41 |
| | With stripes of 240 KiB | 3.0 / 16 | 4.1 / 21 | 16 / 47 | 21 / 43 |
| Busy (80%), 6 | Before | 4.5 / 32 | 6.5 / 35 | 23 / 80 | 31 / 84 |
| | **After** | 4.3 / 38 | 6.3 / 39 | 19 / 81 | 26 / 75 |
| Overload, 3 | Before: 16,722 scans ended | 88 / 1,320 | 116 / 1,346 | 372 / 2,454 | 392 / 2,228 |
| | **After:** 17,268 | 60 / 815 | 68 / 789 | 147 / 1,097 | 175 / 1,227 |

The cost is twice as many hedges under stalls, and a sixth more p99 for small scans at 80% busy. Read positions gained most for large scans, although barriers had been only a tenth
of their tail: a stripe now depends on one machine instead of two. Takeover gains nothing here, because a stalled replica is silent. It stays for a replica with a slow link:
in `EarlyHedgeTest`, the scan then ends in under 28 ms, while one of that replica's stripes alone takes that long. Smaller stripes are within the noise, and were not adopted.

`bench/scan_stalls.py` runs real processes with TLS. On a shared machine, its results follow the host's noise, which stalls all nodes and the emulated links together. Pairs ran at the same time, on different cores:

| Pair | p99 of the generator's own delay | p99 before | p99 after |
|---|---|---|---|
| An earlier version, with the first budget below | 2.7, 1.7 | 24 / 33 / 57 / 88 | 21 / 24 / 50 / 51 |
| Seed 1 | 6.2, 9.2 | 49 / 56 / 134 / 211 | 75 / 88 / 187 / 191 |
| Seed 2 | 7.7, 9.6 | 75 / 86 / 228 / 242 | 99 / 126 / 206 / 187 |
| Seed 3 | 3.8, 3.9 | 33 / 33 / 77 / 75 | 30 / 36 / 75 / 85 |

In each pair the quieter side won, so these show no gain.

**What remains** in the traces of slow small scans is mostly two replicas of one group that are slow at once. A linearizable read needs two of three, and the probe needs one. If each machine is stalled for 4% of the time,
that is 0.5% of the reads of one group, and a large scan has two or three groups. A leader's lease would remove only a third of these cases, and would depend on clocks.

## On 100 machines

One run with TLS and all other changes of 0.7.0 had a p99 of 30 / 37 / 78 / 62, against the probe's 11 for a small result and 32 for a large one. A second, on noisier hosts, had 57 / 69 / 116 / 153 against 30 and 89.
So the targets of 50 ms, and of 5 and 15 ms above the probe, are missed.

In the first run, the slowest 1% of the small scans took 79 ms: 52 in requests that they gave up and 18 in a barrier, with 2.2 hedges and none refused. They had asked every replica.
Half of the slowest 100 began within 7 s of the window's start, while the cold start ended. About 30 read two routes, mostly at their live tails. These waited for one server that was 92% busy, with 52% steal time, and for two others, one of which was congested too.
With one replica slow for a minute, each delay of either other one blocks the group's reads. A follower's read of a live tail also needs that replica's log sync. This explanation fits the logs, but was not traced per request.
Hedging cannot help there. Replacing such a replica could.

## Wrong guesses

**A late reply should leave its node avoided.** The first version did so for eight times the latency, and had a p99 of 33 / 39 / 83 / 103 against 38 / 43 / 67 / 94 before (one seed, another load). The traces showed why.
An avoided follower got no term check, so the other one's stall blocked the read. It got no stripes, so one replica sent all of them. And it did not count as a spare replica, so nothing was hedged early.
Independent stalls predict nothing. Now one late answer ends the suspicion, and only consecutive ones extend it, which is meant for a machine that is slow for seconds.

**A generous budget is safe if it vanishes at saturation.** It is not: the harm begins well before that, in the hottest group. Busy load, 4 to 6 seeds:

| Budget | p99 |
|---|---|
| Before | 31 / 33 / 73 / 76 |
| Half of the cost up to 75% busy, zero at 95%, a balance of 4 MiB | 258 / 284 / 425 / 637 |
| Only: zero at 80%, and no hedge to a replica over 75% | 149 / 159 / 270 / 240 |
| Only: the hedge of a first request asks for 64 KiB | 174 / 183 / 259 / 337 |
| Both, a balance of 2 MiB, later late hedges, and stripes only to replicas under 60% | 33 / 35 / 74 / 73 |
| The same with 85%, 85% and 70% | 45 / 45 / 88 / 94 |
| **Zero at 85%, and the delay grows with the inverse square of the replica's idle time** | 38 / 39 / 81 / 75 |

The cut-off at 60% was better here, but real servers are 52 to 59% busy at the median, so many of their stripes would have had no early hedge.

**Hedges are harmless at a node that is busy with writes.** A variant reported each node's read rate, and throttled hedges only by that. With 24 write-bound servers, the busiest at 83 to 94%, the p99 rose from 82 / 92 / 213 / 185 to 121 / 144 / 291 / 292
(3 seeds; 117 / 134 / 367 / 299 before all changes). It was dropped.

**The time to the first byte can be derived** from a term check's round trip and the node's own times. Any delay that the node does not report then looks like a stall: with replies that all took 5 ms, a client sent 946 useless hedges.
The median of whole latencies is used instead, which mostly small replies determine.

**An idle replica should take over after one hedge delay.** If the client's link is the limit, five stripes over three replicas leave one idle for a third of the time, and each scan repeated up to three stripes.
It now waits as long as one of its own stripes took.

**A retry should go through a connected node while TLS handshakes queue.** In `cold-start-small --tls`, 1,745 scans ended in 8 s with that rule and 1,750 without (3 seeds). The servers' CPUs are the limit then. It was dropped.

Two smaller faults showed in the traces. A late reply that left records out waited for its hedge, which then left out the same ones. And the reply of a former leader was discarded for its failed term check,
although it had run an ordinary barrier.

On a link of 1 Mbit/s, a request itself takes over 2 ms to leave, and a duplicate makes the scan time out. So a client hedges early only after a fast large reply, or after 32 small ones in a row.

## An overload that sustains itself

Six simulated nodes pay 1 ms per frame, and one client sends 330 scans a second in an open loop, at first all to one group. On some schedules the overload outlasted the handoffs that relieved it, with or without early hedges.
Requests without a hedge token counted as failed after at most 625 ms, and were retried up to 3.5 times per scan. They now wait for half of the timeout while their group reports saturation.
On eight schedules, 951 of 26,400 scans then failed instead of 3,437, on three schedules instead of four.

[read-overload-sustains-itself](bugs/read-overload-sustains-itself.md) has the other causes.

## A rarely used connection

A dispatcher sends most servers a stripe only every few minutes. With a round trip of 2.4 ms, 1 Gbit/s and BBR, a reply of 433 KB took (median of 7 connections):

| MTU | Receive buffer | First reply | Second | After 300 ms of silence |
|---|---|---|---|---|
| 60,000 | Default | 13.9 | 8.6 | 7.0 |
| | **Raised through `SO_RCVLOWAT`** | 6.9 | 6.9 | 6.9 |
| | `SO_RCVBUF` | 6.8 | 6.8 | 6.7 |
| 1,500 | Default | 14.1 | 6.6 | 6.8 |
| | Raised | 13.0 | 6.4 | 6.6 |

`SO_RCVBUF` ends autotuning, and `net.core.rmem_max` often caps it at 208 KiB. With small packets, the sender's first congestion window is the limit, and remains so. BBR ignores `tcp_slow_start_after_idle`.

## Forwards

6% of the scans were forwarded, mostly twice. All traced cases were images that lacked a handoff: a client reads most ranges too rarely for a pushed IAM, and refreshed a section only after four forwards.
Now, for a minute after a forward, every eighth read in a section also refreshes it, at most once in 2 s. In a model of 60 servers, 185 of 6,000 scans were forwarded before and 18 after, and on 100 machines 6.2% and 0.28%.
Both comparisons include placement that moves less, so this rule's own gain is unknown. A miss and a redirected request are hedged early like any other.

## Not built

- **One class for all hedged calls.** Scans, `locate` and pings share `HedgePolicy`. `HedgedLookup` stays separate: no scan waits for it, its delays are set for thousands of cold writers, and nodes use it too.
- **Cancelling a hedge's loser.** It would save bytes only if the node has not yet read the request.
- **Committing by a client's read position.** It would spare a follower the barrier of a live tail's last stripe, but would let a reader commit an entry.

## The refresh of a reader's image is best effort

Its first test passed by luck: gets never fetch a section, so nothing was refreshed, and the test failed on four of six other schedules. With a reader that has fetched sections and has been forwarded since,
it passed on 13 of 16. The two failures that we traced had no refresh at all: an established client's read of one range is redirected, and only a forward started the refreshes. Our first guess, an unfetched section, was wrong.

A redirect of a known range now counts too, and the test passes on 25 of 25 schedules. In the model below, the scans with a forward fell from 282, 138 and 173 of 3,000 to 257, 118 and 154, for seeds 1 to 3. The small scans' p99 did not change. No fleet has run it.

    rpstore_fleet_model light-load --servers 24 --routes 200 --preload 100000 --writers 100 --insert-rate 3000 --scan-rate 100 --duration 30 --set bucket-capacity 64KiB

A server still names a move only if it had cached the former owner.
