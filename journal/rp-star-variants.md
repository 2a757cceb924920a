# Which RP* variant addresses a request

## Problem

A client must reach the owner of a key with no central index. Timestamp keys make this harder than
random keys do: every split of a route's tail creates the next tail, so the split history is a
chain, and a new or stale client aims at its beginning.

The RP* family (Litwin, Neimat and Schneider, VLDB 1994) has three answers. We had the abstract and
third-party slides, not the paper, so the descriptions are ours.

| Variant | Addressing | Cost of a miss | Weakness at 600 servers |
|---|---|---|---|
| RP*N | Every request is multicast | One message per server, always | Every server sees every request |
| RP*C | Client image; a wrong server multicasts | One message per server | A new client pays that once per bucket |
| RP*S | Client image; a wrong server walks a B+-tree of index nodes | Twice the tree's height | The tree has a root |

## Options, before the first commit

A throwaway fluid model (600 nodes, 65,000 routes at Zipf 0.99, 32 MiB buckets, 8 TB, no queueing
and no failures) gave these forwards as mean/p99/max, then messages per request.

| Scheme | New client | 200,000 splits stale |
|---|---|---|
| Follow handoff history | 22/92/153, 24 | 11/105/113, 13 |
| Broadcast on a miss | 2.5/3/3, 601 | 1.2/3/3, 285 |
| Rooted tree | 5.9/6/6, 7.9 | 2/6/6, 4 |
| One level of pages, found by gossip | 2/2/3, 4 | 0.95/2/3, 3 |

## Decision

Use each variant where it is cheapest: the image (RP*C) always, one level of index pages (RP*S
without its upper levels) on a miss, and a broadcast (RP*N) only when a page is empty or wrong. The
`addressing` setting runs each variant alone from the same parts.

Details settled while writing it:

- **Replies return along the forwarding chain.** A direct reply needs a connection from the owner
  to the client, which firewalls and TLS roles rule out. The price is that a scan's data would cross
  every hop, so a forwarded scan is capped at 64 KiB and the client fetches the rest directly.
- **Broadcast answers go straight to the origin.** The first sketch aggregated them up the fan-out
  tree, where one paused node delays every broadcast by the whole timeout. With direct answers a
  paused node hides only its own subtree, and the next query draws a new tree.
- **A node follows its own handoff hint for at most two seconds.** Older hints are the chain of the
  first row above.
- **Adjacent buckets of one owner do not share a descriptor.** A shared descriptor needs one epoch.
  The lowest loses to stale entries that it should replace; the highest beats newer entries that it
  should not.
- **A get is a scan of one key**, so there is one read path to get right.

## The variants on real processes

Request messages per one-record scan of a new client, at 10, 100 and 600 nodes, were 2.1, 2.9 and 4.9
with index pages (the last with hedges on a starved machine), and 9.1, 99 and 1,383 with a broadcast on
a miss. The model had predicted 601 for the latter. It left out that a slow broadcast is hedged or
retried, and each attempt broadcasts again: 345 broadcasts for 150 scans.

Wrong guess: broadcasts would already cost latency at 100 nodes. At 50 scans a second on loopback, p99
was 7.7 ms with pages and 10.6 ms without, since the broadcast saves a forward. Their cost is
everyone's CPU. [The measurements](addressing-at-600-processes.md) have the table.
