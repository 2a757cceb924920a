# Index summaries

## Problem

On 325,000 buckets a miss fetched a section of 38 KB from one of its servers, which first fetched 32 pages. A writer of 20 routes downloaded 619 KB, a writer of any route 2.8 MB over 85 connections, and a reader missed once in each of 140 sections.
[1,200 new writers](bugs/new-clients-collapse-on-many-buckets.md) failed three quarters of their inserts. On the fleet, a packet costs a server 140 µs and a TLS handshake 1 to 3 ms, so requests and connections matter more than bytes.

## Options

The first three were prototypes on 0.7.0, two runs each, with 2,400 new writers on 32 nodes that share three CPUs. The others were rejected by arithmetic.

| Option | Result |
|---|---|
| A contact fetches the pages of a batch of missed keys | 98 and 79% failed. It doubles the requests of a writer of any route, and 35% of a dispatcher's scans were forwarded |
| A client's request makes a node assemble one joined map from all sections | 93% failed, and 19% with adaptive timeouts: the clients' load delays the assembly |
| Three nodes assemble that map every 10 s | 0.3 and 6.7% with all other changes. But each node has the whole index, an idle cluster fetches every page every 10 s, and after 93,000 handoffs the map no longer fitted one reply |
| Pages store joined entries, so that their number follows the moves | A joined entry has the lowest epoch of its buckets, so a holder could no longer tell which of two entries is newer |
| Gossip carries each group's ranges | Every move reaches every node, and an aged group has thousands of ranges |
| Shortened bounds | They misdirect the keys just below a bound, and halve the bytes at best |
| **Summaries** | Below |

## Design

- **No node holds the whole index for the others.** A summary covers 512 pages on average, so the real size has about nine, each on three nodes by rendezvous hashing. Any node rebuilds one from the pages, at 128 pages a second. A miss without one is forwarded as before.
- **It is built before the clients come,** and updated when a new owner reports a move. The page is fetched again 3 s later, since the report can overtake the publication. Against lost reports, one further page is fetched in each second in which a copy was served. An idle cluster sends nothing.
- **Chunks of about 1 KB** end at bounds that a hash of the key selects. So the holders mostly have equal chunks, and a refresh names digests and needs no version.
- **The contact serves clients from a copy,** so they need no further connection. It copies only the summaries of the missed keys, unless those are small enough that the whole may be.
- **A client has one request pending.** It gets all chunks if they have at most 32 KB. After 32 chunks by key, each further one raises that limit by 64 KB, which is about the CPU time of a request. A reader's chunk counts four times.
- **Writers omit history,** as with sections.
- **A joined entry has the lowest epoch,** so it hides no descriptor. It can then not replace a client's exact entry, so a changed chunk erases the entries that agreed with its predecessor. The first write to a bucket also gets an IAM now.

An index of under 32 pages has no summaries: its one section is as small, and small clusters keep their exact traffic. Nodes use them only after the upgrade to 0.8 is finalized, and serve sections to clients of 0.7.0 as before.

## Measurements

32 nodes on three CPUs, with 270,000 to 340,000 buckets. The fresh layout had under 700 handoffs, and the aged one 126,000 to 136,000. Builds and CI kept the machine's other CPUs busy, so CPU time varied widely.
The failures include the timeouts that follow round trips, which landed at the same time.

| | 0.7.0 | Fresh | Aged |
|---|---|---|---|
| Writer of 20 routes: KB (requests) | 619 (16) | 19 (1.2) | 23 to 27 (9 to 13) |
| Any route, 320 inserts | 2,833 (85) | 19 (1.2) | 3,088 (85, on one connection) |
| Dispatcher's scans 351 to 950 that were forwarded | 4% | 0.0% | 0.06% |
| Failed inserts of 2,400 new writers at 10,000 a second, % | 92 | 0; 0; 0 | 0; 4.4; 1.1; 16; 0.8; 0.4 |
| The same writers on 2,000 buckets | 0 | 0; 0 | 0; 0 |
| With TLS | | 19; 37; 48; 58; 43 | 85; 48 |
| With TLS on 2,000 buckets | | 17 | 16 |

The first two fresh TLS runs and both aged ones precede the first change below, and that aged cluster was still saturated by its splits. On the fresh layout, 14,000 inserts a second failed none either.
Real nodes of 0.7.0, a mixed cluster and a finalized one each served old and new clients without a failure.

- **The first two requests go to the sender of the route table,** whose connection is open. In three alternating pairs with TLS, 48, 58 and 43% failed against 79, 86 and 48%.
- **A group refreshes at most four pages a second.** On the aged layout each group has buckets in most pages, and the idle nodes sent 6,700 index messages a second, now 1,000 to 1,300. A failed connection to a holder restores the short period.

A client with one or two requests fetches nothing, as before.

## What remains

- **TLS.** 2,400 clients open six connections each, and libcrypto alone took a fifth of the saturated CPUs. The small set of routes fails too, so the index is not the main limit.
  In one run in which CI took half of the nodes' CPU time, 94 to 100% failed on both sets. Most clients then opened about 20 connections and never got a route table, so handshakes appear to sustain that overload.
- **The aged layout** costs a writer one request for each route, 12 beside its 33 inserts, on nodes that the small set already saturates. All its tails have 3 MB, so only a larger reply would save those requests.
- A summary whose bounds change is rebuilt, and is unavailable meanwhile. One dispatcher run right after a load had a quarter of its scans forwarded for 5 s, perhaps for that reason.
- A relay that remembers a former owner refuses a write whose joined entry has a lower epoch, which costs that client two round trips. This was not measured.

## Wrong guesses

- With a limit of 16 KB for each miss, a writer of any route on the aged layout made 186 requests for its first 320 inserts.
- Summaries alone did not end the collapse. With the fixed timeouts of 0.7.0, 2,400 writers still failed 7 and 10% on the fresh layout, through 35 to 39 forwards each.
- The first version had summaries in every cluster. Their few messages changed the schedules of eight simulated tests that had nothing to do with addressing.
