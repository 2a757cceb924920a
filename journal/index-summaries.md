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

RESULTS

## Wrong guesses

- With a limit of 16 KB for each miss, a writer of any route on the aged layout made 186 requests for its first 320 inserts.
- Summaries alone did not end the collapse. With the fixed timeouts of 0.7.0, 2,400 writers still failed 7 and 10% on the fresh layout, through 35 to 39 forwards each.
- The first version had summaries in every cluster. Their few messages changed the schedules of eight simulated tests that had nothing to do with addressing.
