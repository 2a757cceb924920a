# Cold clients

## Problem

In one run of 0.4.0 on 600 one-core servers, 5,000 new writers of arbitrary routes failed 93% of their calls in the first 10 s, and still 4% after 150 s.
The median server was over 90% busy. A forwarded write taught its client 17 buckets, so in a file of 12,400 buckets 393 of a client's first 500 inserts were forwarded.

## Options

These figures are computed, for 5,000 clients and 600 servers. A server packet costs about 140 µs. A direct write is 2 server packets, one forward makes it 6, and two make it 10.
The small file has 10,000 buckets in about 170 pages, and the large one 400,000 in about 4,500.

| Option | Extra packets per server, small file | Large file | Weakness |
|---|---|---|---|
| Forward, and learn 17 buckets (0.4.0) | At least 39,000 (590 misses per client) | At least 78,000 for 20,000 tails, if they were adjacent; in fact one miss per tail | The misses come at the full insert rate |
| Fetch each page from its holder | 2,800 | 75,000 | A client needs all bounds and holders, and each holder gets a third of all clients |
| The whole index from a home node | 700, to fill every node's cache | 2,400 if the pages of one holder share a request | Every node stores and refreshes the whole index. With three seeds, three nodes send it 5,000 times |
| Keep writing through a home node | 4 per insert, or 2,000 a second, for good | The same | Saves connections only |
| **Sections of 32 pages, each cached on its own servers** | About 130 | About 2,500 | One more request, for the table of sections |

Sections keep a node's work constant: it caches one section, whatever the size of the file. They are also fetched on demand, so a depot with
20 routes fetches at most 20. No prefetching is needed, because a write that waits for its section is not forwarded. That removed `ImagePrefetcher`.

## Representation

About 80 clients share a four-core machine, so a client should not decode what it never uses. A packed page is a protobuf message of columns, searched linearly.
One run on a busy machine, with pages of 100 buckets, full 45-byte keys as bounds, and no two neighbours in one group:

| 400,000 buckets | Bytes per bucket, sent | In memory | CPU to load | One look-up; with 10,000 buckets |
|---|---|---|---|---|
| IAM entries into an `Image` | 111 | 251 | 254 ms | 1.7 µs; 0.23 µs |
| **Packed pages** | 40 | 64 | 21 ms | 1.9 µs; 0.86 µs |

We had hoped for 12 bytes. The bounds are record keys with microseconds and random ids, and a group id takes 8. Two savings were rejected unmeasured:

- **Truncated bounds** would claim a higher epoch for a few keys of the neighbour, and that entry would then hide the correct IAM.
- **Joining neighbours of one group across epochs** needs the lowest epoch. The owner answers a wrong epoch with an IAM, which is larger than the saving. Only equal epochs are joined.

Leaving out the buckets that ended over six hours ago cut a writer's entries from 10,609 to 2,782, for 36 hours of history.

## One client

`ColdWriterTest`, on 24 simulated nodes (60 for the large file) with scattered 4 KiB buckets. The messages include the 600 inserts.

| Buckets | Keys | Forwarded of the first 100 | Of the next 500 | Messages | Bytes |
|---|---|---|---|---|---|
| 10,612 | Current, 2% late | 2 | 0 | 614 | 214,000 |
| 10,612 | Uniform over 36 hours | 1 | 0 | 614 | 453,000 |
| 400,665 | Current, 2% late | 2 | 0 | 750 | 4.5 million |
| 400,665 | Uniform over 36 hours | 2 | 0 | 759 | 14 million |

## Many clients

`rpstore_fleet_model cold-start --writers 500` has 60 servers, and as many writers and inserts per server as the full fleet. One seed; no insert failed in any of these runs.
Its first seconds also have over 200 handoffs, because the load is new to the balancer.

| First 6 s | Forwards | Median server busy in seconds 1 and 5 |
|---|---|---|
| Without bulk look-ups | 107,000 | 89%; 62% |
| With them | 22,000 | 73%; 54% |

After that, moves cause the forwards: each costs every client of the range one miss. Each row below adds one change, over seconds 10 to 25 (480,000 inserts).
A refusal that names the new owner counts as a forward.

| Change | Handoffs | Forwards | Median server busy | Forwarded write frames, whole run |
|---|---|---|---|---|
| No refresh | 43 | 52,000 | 52% | |
| Refetch a section's changed pages after four forwards in it | 70 | 16,300 | 49% | 41,100 |
| **A former owner refuses a write with the new owner,** for 10 s | 54 | 9,300 | 48% | 7,300 |
| Only one neighbour on each side in a write's IAM. Not kept | 57 | 9,400 | 49% | 8,800 |

Page digests replace a version: any server of the section can answer, and none keeps a log of changes.

### Ten times the clients per server

With all 5,000 writers on those 60 servers, connections and first requests alone queue for about a second, and 0.4.0's failure detection made that permanent.

- **Wrong guess: forwards were the whole problem.** With them gone, 34,000 of 240,000 inserts still failed in 8 s. Stalled clients sent 313,000 leader look-ups, and the
  servers sent 229,000 more on their behalf.
- Lengthening a node's look-up rounds and the reuse of their answers by its own queue delay halved the servers' share, and the failures (17,000).
- With a hedge after 250 ms, 5,000 clients on 24 servers fetched the route table 7,200 times. With 750 ms they fetched it 5,700 times.
- The servers of a section were first a window on the ring of node ids. Windows overlapped, and a node sent four times the bytes of another. Now each node chooses one section.
  Those last two changes were measured together, and did not end the overload.
- A fixed 750 ms then held a write for 2.5 s, when a zone had lost power and two chosen nodes were in it. The delay is now four times the recent latency, and bounds the wait. A first version
  of that cost 5% more fetches of the table here, and 13,400 failures instead of 11,800.

With the second design of the relays, this overload ends after about 9 s, but the busiest routes still fail inserts. None of these helped, so none was kept:

| Variant | Failed inserts, of 270,000 | Look-up frames of clients |
|---|---|---|
| **Unchanged** | 6,500 | 259,000 |
| Look-ups offer no relay | 20,000 | 347,000 |
| Only idle nodes offer one, and clients wait eight reported queue delays longer before a look-up | 12,200 | 102,000 |
| No offers, and sixteen queue delays | 9,000 | 88,000 |

## Still open

- **The model at 600 servers fails.** With 300,000 inserts/s starting on a file of only 2 million records, 396,000 inserts failed in the first 9 s. Forwards were 14,000 to 36,000 a second and the median
  server at most 75% busy, but the longest queue was 1 to 2.5 s throughout, with up to 800 handoffs a second. That suggests unbalanced tails, not empty images. The cause is not isolated.
- **Refreshes are large while many ranges move,** because one changed bucket resends its page. On 450 real servers with about 800 moves, 3,750 writers fetched 4.7 GB after their first 10 s.

[cold-start-hot-groups.md](cold-start-hot-groups.md) continues with both.
