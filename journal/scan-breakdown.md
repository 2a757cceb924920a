# Saying where a scan's time went

A scan with two paused replicas failed after 2 s, and named no node and no phase.

## Phases

| Option | Verdict |
|---|---|
| Sum each phase over all requests | Six parallel stripes would report six times the latency |
| Follow the critical path through each segment's requests | Exact, but every segment carries nine durations, and a stream has no single path |
| **Attribute the time since the last event to the request that has just ended** | Built. The phases add up to the latency, and the state is one timestamp. A slow request's early phases are hidden while faster ones end |

The first version named the node with the longest finished request. With two paused replicas that was the healthy one, whose barrier
timed out. A hedged request now counts for the node that it awaited, until it is answered.

## Metrics by size class

A node cannot tell a scan's size: it sees one stripe, or sends a whole block for ten records. It cannot see the transfer either.
So clients report their scans. A report inside the next request would cost no packet, but a one-shot command would never report, nor
would a client after its last failure. One message a second is the simpler rule, and it also brings slow scans into the nodes' logs, so the
library prints nothing.

## `limit=1` after many erasures

With 30,000 of 140,000 keys erased, such a scan took 34 to 60 ms instead of 0.13 (0.4.0). The tombstones were 18% of the entries, below the 20% that
start a merge, and each request stepped over one block of them. The table index has no count of tombstones, so planning cannot skip them. Two changes:

- A limited read that finds only erased records gets its partition flushed and merged, which removes the cause.
- Until then the client multiplies its requests' limit by 16, so 4,000 erased records take three requests.

On three nodes of a busy machine, the same case then took four requests and 4 to 10 ms for the first 0.75 s. After that it took one request and 0.2 ms
back to back, as before the erasures (one run).
