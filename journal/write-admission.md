# Write admission and the cost of applying an insert

All figures are from a 32-core machine shared with other work (load average 50 or more).

## Congestion collapse

[Load control](load-control.md) has since replaced this shedding.

The first limit on unapplied writes was 16 MiB per group. On a slow node that is seconds of work, so
each admitted write finished after its client had sent it again, and goodput fell to zero.

Six nodes pinned to one core, `scatter`, batches of 100, 80,000 inserts/s offered for 14 s. "Late"
is the range of successes per second over the last 5 s.

| Limit on the age of the oldest unapplied write | Closed loop, thousands/s | Late, thousands/s | `outcome_unknown` |
|---|---|---|---|
| None | 36; 45 | 0; 1-5 | 776,000; 635,000 |
| 250 ms | 50; 49 | 5-12; 32-47 | 347,000; 19,000 |
| 250 ms, and no IAM in a refusal | 43 | 37-53 | 24,000 |
| 100 ms | 40 | 33-40 | 215 |
| **400 ms, then 100 ms until 2 s pass without a refusal** | 38; 39 | 23-32; 28-35 | 51,000; 62,000 |

A fixed 100 ms is best under overload, but would refuse writes during any disk stall of that length,
and clients give up on `overloaded` once their retry budget is spent. The last row gives up some
goodput to avoid that. Omitting the IAM showed no clear gain and was dropped. Ten times the capacity
was not measured: a refusal still costs a parse, perhaps a forward, and a reply.

## The existence check

At 100,000 batched inserts/s on three nodes, the bucket layer's own code was 5.8% of server CPU, or
0.6 µs per record and replica. The store lookup that decides an `insert` was 34%, since each replica
repeats it.

Now the leader looks the key up when it appends, and flags the mutation if the key is absent from the
cache and from every unapplied entry (a table of 32,768 hashed slots). Replicas then skip the lookup.

| Server CPU | Before | After |
|---|---|---|
| µs per record at 80,000/s, both builds running at once | 30.2, 30.1, 30.1 | 28.8, 29.0, 28.7 |
| µs per record at 100,000/s, one profile each | 27.3 | 23.1 |
| Seconds for a preload of 3 million records and 8 s at 80,000/s | 42.5, 42.8, 50.5 | 42.5, 43.8, 43.0 |

The expected gain was 22%; the reproducible one is 4%. Half of the lookup had been cache misses in
the memtable that the following write now takes instead: `Put` rose from 9% to 27%. What is saved is
the search of older runs. The cost is that a leader searches the memtable twice, with a commit between.

## Ten times the capacity

Three runs of `bench/overload.py` kept only 10%, 12% and 42% of their goodput, soon after the congestion window had changed. We
suspected that change. But the script offers ten times a noisy estimate, and these were the three runs above 750,000 inserts/s.

Three nodes on one core and the generator on eleven, alternately, on a shared machine. Goodput in thousands a second:

| Build | 440,000/s offered | 880,000/s offered |
|---|---|---|
| 0.4.0 | 50, 110, 46 | 61 |
| 4c3beed, before the change | 61, 56 | 53 |
| 4e4a540, after it | 104, 76, 61 | 41, 48 |

No regression shows at the lower rate, within a noise of a factor of two. The higher rate has too few runs to tell. There, inserts
ended up to 10.9 s after their scheduled time, with a timeout of 5 s, so the generator was saturated. Its profile is flat: the
allocator, the tree of waiting writes, locks and the list of failures.

The servers were also busy throughout, and executed 10,000 inserts/s at first and 69,000 after 12 s. A run first preloads the
arrivals of two seconds at the offered rate, so they may have been compacting those. We did not separate the two effects.

## Tenfold overload up to 0.4.0

Several nodes share one core, under 2,000 unbatched clients. The offered rate doubles until it is twice the goodput. Then ten
times the highest goodput is offered for 12 s. Other jobs used the machine's remaining cores.

    bench/overload.py --seconds 12 --threads 12 --initial-rate 30000
    bench/overload.py --seconds 12 --threads 12 --initial-rate 25000 --nodes 8

| Measure | 3 nodes, 4c3beed | 3 nodes, 4e4a540 | 8 nodes, 4e4a540, two runs |
|---|---|---|---|
| Highest goodput before, inserts/s | 65,000 | 90,000 | 12,300; 20,700 |
| Offered | 648,000 | 896,000 | 123,000; 207,000 |
| Goodput in the second half | 141% | 42% | 164%; 76% |
| Refused as `overloaded` | 6.5 million | 9.6 million | 0.7; 1.4 million |
| Refused as `unavailable`, such as "not sent before the timeout" | 2,700 | 162,000 | 452,000; 831,000 |
| `outcome_unknown` | 141 | 852 | 51,000; 56,000 |
| Resident memory of the largest node, with a limit of 2 GiB | 927 MiB | 875 MiB | 167; 205 MiB |

Three further runs of three nodes at 07ab5e1 kept 122% with 293,000/s offered, but only 10% and 12% with 754,000 and 846,000/s.

Memory stays bounded and the excess is refused, but **goodput is not reliably undiminished**. It was lowest above 750,000
inserts/s, where the generator itself runs seconds behind its schedule. At equal offered rates,
[0.4.0 is within the same range](#ten-times-the-capacity).
