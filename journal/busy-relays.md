# A hot group's members stop relaying for others

## Problem

Smaller models had not shown the fleet's failed `any-route` cold start. At full size the fleet model does, in about eight minutes and 9 GB:

    rpstore_fleet_model cold-start --tls --servers 408 --insert-rate 204000 --writers 3400 --routes 44000 --preload 2000000 \
        --scan-rate 100 --set bucket-capacity 768KiB --slowdown 1.5 --duration 8 --messages --probes

The median server is 71% busy, but the members of the busiest routes' groups are at 98%, with queues of 600 ms. Almost all failed inserts end as "the group accepts writes too slowly".
Those members still exchanged 500 to 1,200 frames a second with clients, mostly as every node's share of the neighbor relaying. Only the leader of a hot group moved clients off a busy relay, and only for its own writes.
Each step of a handoff then waits in those queues: the busiest tail first spread after about 5.7 s, and in one run not within the 8 s.

## Options

Failed inserts in 8 s; an insert fails after 5 s. The smaller model has `--servers 200 --insert-rate 100000 --writers 2500 --routes 300 --preload 500000`. All figures are model-run, on 269142eb.

| Variant | 408 servers, seed 1 | In its last second | 200 servers, seeds 1 to 3 |
|---|---|---|---|
| Unchanged | 19,552 | 6,091 | 1,216; 145; 4,080 |
| **A relay that is over 80% busy, and 10 points above the mean, says so. Its clients take the connected relay of a following class for 10 s** | 11,321 | 3,625 | 1,631; 22; 3,710 |
| A congested leader spreads a tail from 2,800 writes a second instead of 8,000, and cuts it 2 s ahead instead of 1 | 16,299 | 3,708 | 1,852; not run; 3,135 |
| Both | 10,072 | 2,671 | With 1 s: 1,094; not run; 6,130. With 3 s: 814; not run; 3,852 |

The first change was kept for its gain at full size, which is one seed; on 200 servers it is within the noise. It costs 19% more batches at full size, since the substitutes' batches are small.
A client also takes such a substitute while a neighbor is silent, instead of its common relay.

The second spreads three to four times as many tails, each of which adds a group to its scans, for a gain that one seed cannot show. [Its code](busy-relays.patch) limits it to a leader whose load has risen by half, which was not measured.

## What remains

In the first two seconds, every node relays single requests to the hot leader: up to 3,400 frames a second. The backlog of those seconds outlasts the timeout.
Clients cannot use a group's few delegates sooner, because each needs a handshake with one.
