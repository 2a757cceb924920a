# Relays only where they combine writes

## Problem

On 100 servers, 0.6.0 relayed 29% of the inserts, in batches of 2.2. A relayed write that travels alone takes about six more packets, and spares its leader none.
In a saturated start, 72% were relayed, in batches of 1.7, and 80 of the 200 groups kept their relays for a minute. All figures are model-run.

## Causes and changes

| Cause | Change |
|---|---|
| A group got 32 relays and accepted 64, whatever its rate | From 2 s on, it gets one per 250 requests/s, but at least 8, and each may wait twice as long |
| Pacing renewed a group's relays, and a saturated node paces all its groups | Only above 600 requests/s |
| A relay looked for a new leader every 50 ms once a batch was 200 ms old. Each look-up asks two followers | The delay is four times its mean batch latency over all leaders, if that is longer |

The first, alone, in the fleet model with two seeds (`busiest-route-small --servers 70 --routes 4 --insert-rate 7000 --writers 1500 --scan-rate 50 --preload 100000 --ramp-up 2 --warmup 8 --duration 13 --speed-ratio 1.3 --slowdown 1`):

| | Before | After |
|---|---|---|
| Writes per batch | 2.7; 2.6 | 10.1; 7.2 |
| Busiest server, packets/s | 1,983; 1,953 | 1,540; 1,094 |
| Median server, packets/s | 444; 488 | 107; 137 |
| Insert p50, ms | 36; 35 | 38; 35 |
| Insert p99, ms | 64; 63 | 64; 74 |

**Cost:** fewer nodes carry a group's relayed writes, and clients change their relay once when the number falls or rises.
The other two were measured only together with other changes, on real machines: see [tls-connections](tls-connections.md).

## Rejected

- **No relays below 1,340 requests/s,** where 32 relays get two writes per batch. Such a group's direct packets would saturate a one-core leader.
- **A higher threshold for traffic that is already relayed.** The first writes of new clients had started relays for 56 groups. It was part of a change that [failed on real machines](tls-connections.md#wrong-guess-connect-at-once-with-a-ticket).
- **Starting with few relays.** A leader that direct writes saturate answers only a part of them, and would underestimate the rate.
