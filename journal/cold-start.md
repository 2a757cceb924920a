# Cold starts and new hot routes with TLS

## Problem

On 408 one-core servers with 3,400 writers, steady load failed almost no request, with the median server 58% busy. Three events did:

| Event | Failed inserts | What the records show |
|---|---|---|
| `any-route` cold start | 661,000 in 50 s | 6,300 packets a second per server, against 2,900 later, although only 30 to 120 sockets opened per second. Five routes had 45% of the phase's failures, and the first spread came after 18 s |
| A zone crashes | 178,000 | Half in the first 7 s. The rest continued at 4,000 to 5,000 a second, with the median server at 72% |
| `depots`, second 16 | 35,000 | No cold start: a quiet route became the busiest. Its leader accepted 2,000 connections within 5 s, only to assign relays, and spread the route after 7 s |

Message counts were saved only for the steady periods. The causes below therefore come from the code and the fleet model, and **no change had run on real machines when this was written.**

## Reproduction

The model runs only a few thousand inserts per second of CPU time, so these machines are slower, and have less load. Its handshake now costs 0.3 ms, like a resumed one.

    rpstore_fleet_model cold-start --tls --servers 40 --insert-rate 5000 --scan-rate 30 --preload 150000 --set bucket-capacity 256KiB \
        --routes 1000 --writers 600 --slowdown 5.3 --duration 16

| Name | Differences |
|---|---|
| Small | None |
| Wide | `--servers 160 --insert-rate 30000 --scan-rate 100 --preload 400000 --writers 2000 --slowdown 3 --duration 10` |
| Zone | `--servers 42 --insert-rate 5250 --writers 400 --slowdown 6.2 --ramp-up 7 --warmup 12 --duration 26 --fault crash --fault-target zone --fault-time 12 --fault-duration 8` |
| Burst | `busiest-route-small --tls --slowdown 2 --speed-ratio 1.5 --routes 1 --insert-rate 15000 --scan-rate 100 --preload 100000 --ramp-up 1 --warmup 0 --duration 14` instead |

The product's thresholds are not scaled, so a group that saturates such a machine may still be too quiet for relays. Seeds differ as much as most changes do.

## Changes

Each row includes those above it that its run can show. In these runs a client's relayed first writes were reduced with its rate, from 32 to 8 (small) or 16 (wide).

| Change | Run | Failed inserts before, by seed | After |
|---|---|---|---|
| **Relay before connecting.** A TLS client connects to a leader only after that has answered a relayed write and asked for no relay | Small | 10,334; 5,695 | 9,515; 3,539 |
| **Fewer look-ups.** While look-ups are slow, most polls get the known route. In a collapse, look-ups had been four times as many frames as relayed batches | Small | 9,515; 3,539 | 7,043; 3,351 |
| **A leader that is busier than the others keeps its clients relaying** | Small | 7,043; 3,351; 5,995 | 2,279; 593; 340 |
| **Senders of single requests get no share of the relays' bytes.** With 400 of them, a saturated leader allowed its hot group's relays 1 KB per batch | Wide | 3,240; 1,514 | 917; 1,194 |

The third differs from the [earlier attempt](fleet-with-tls.md#the-cold-start) to protect the load from handshakes: it is relative to the mean, so a cluster that is busy everywhere still connects.

| All changes, with 32 first writes | Before | After |
|---|---|---|
| Small: failed inserts | 0; 11,342; 4,974; 2,118; 7,235; 2,554 | 0; 1,258; 1,813; 354; 1,845; 29 |
| Zone: failed inserts | 725; 8,060; 5,808 | **3,819**; 687; 0 |
| Burst: insert p99, ms | 930; 748; 278 | 307; 360; 114 |
| Burst: small scans' p99, ms | 242; 224; 128 | 134; 131; 103 |
| `contended-small --tls`: insert p99, ms | 145; 139 | 169; 139 |
| The same: small scans' p99, ms | 19; 24 | 23; 22 |

In the zone's first seed, one leader stayed saturated by direct writes until the end.

**Costs:** one more relayed write per client and leader. While look-ups are slow, a paused leader's successor may be found only by gossip.

## Rejected

| Idea | Result |
|---|---|
| No limit on a client's pending handshakes | 6,685 failed inserts against 3,771 (small with `--slowdown 4.5`, one seed) |
| A client does not poll a relay that is answering its other writes | 8,447; 3,621; 7,831 against 9,507; 3,910; 7,664: no clear gain |
| A congested leader spreads at a third of the usual load | Burst, one seed: 8 handoffs and 26,000 connections instead of 3 and 18,000, at a similar latency |
| A ping opens the connection, instead of the next write | Burst, one seed: the same latency |

## Open

- A relayed write that shares no batch takes about eight packets on the servers, and a direct one three. A cluster at 58% therefore comes close to saturation in a cold start, whether it relays or connects.
- In the first five seconds 238,000 inserts failed, while the median server was under 80% busy. The model does not reproduce that. Message counts for the cold start and for faults would help.
- Steady insert p99 is unchanged. Whether the 138 to 218 handoffs and 63 to 134 leadership transfers of a steady period are needed was not tested.
