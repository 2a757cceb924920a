# What saturated the hot groups in a cold start

## Problem

With [bulk look-ups](cold-clients.md) and relays, a start of all writers within a second still failed 66,253 inserts on 450 virtual machines, 13,886 on 120 with
the 20 busiest routes, and 79,677 with one route. We suspected new connections, section refetches and moves.

## Reproduction

Fleet model, seed 1, with `--profile any-route --ramp-up 1 --warmup 0 --duration 9`.

| Name | Options |
|---|---|
| Two routes | `busiest-route-small --servers 56 --slowdown 1.25 --speed-ratio 2.5 --insert-rate 36000 --writers 5000 --scan-rate 240` |
| 20 routes | `busiest-route --routes 20 --insert-rate 87000 --scan-rate 200 --preload 500000` |
| All routes | `cold-start --servers 200 --writers 1700 --insert-rate 100000 --scan-rate 200` |
| One route | `busiest-route --routes 1 --insert-rate 100000 --scan-rate 160 --preload 200000` |

Over 99% of the failed writes ended in their client's queue, typically after relays had refused the group's writes as too slow. The median server was 30 to 63% busy.
We did not trace single writes. Instead `--messages` now prints each second's traffic of the most delayed server. That was a member of a hot group, doing work
that any node could do. In "two routes" a leader spent one second on 400 new connections, 410 route tables, 330 clients' requests and only 75 batches. Goodput was 1,000 of 36,000 inserts/s.

A client chose such contacts among the nodes that its IAMs had named, to spare the seeds. Its first two IAMs mostly name the busiest groups.
The route table did not repair this: each of its nodes replaced a random contact, so all clients ended with the last ones.

## Changes

Failed inserts. Each row adds one change to the row above.

| Change | Two routes | 20 routes | All routes | One route |
|---|---|---|---|---|
| None | 141,329 | 28,147 | 4,424 | 323,917 |
| Contacts are the seeds, then a uniform sample of the table | 79 | 7,219 | 2,143 | 254,670 |
| A relay refuses the writes of a moved key itself | 0 | 477 | | 132,812 |
| A look-up that found an active leader is reused for 100 ms | 0 | 1,300 | 0 | |
| A refresh fetches moves, not pages | | | 0 | |

- Before the second, the former owners of "20 routes" refused 82,000 relayed writes, each after its wait in a relay's queue.
- The third shows no gain in failures by itself. It cut a follower's look-up frames in "all routes" from 3,111 to 1,220 a second, and its queue from 391 to 43 ms (both together with the second).
- The fourth cut the section traffic of "all routes" from 303 to 187 MB, first fetches included, at 48,400 forwards against 46,900. Every split changes a page's digest, but misdirects nothing.
  The client asks by age, so any server of the section can answer. A move that a server did not see costs a forward.

On 60 virtual machines with the 20 busiest routes, one run each, a build with the first three changes and an unrelated change to scans failed no insert in the cold start, against 6,923.
When the busiest route changed it failed 53, against 3,468. The report of one of its 12 writer machines was missing.

## The relays' rules, one at a time

"Two routes" for 7 s, seed 1. Seed 2 of the unchanged build has a p50 of 71 ms, so only large differences count.

| Variant | Failed | Insert p50, ms | Decision |
|---|---|---|---|
| Unchanged | 23 | 136 | |
| No batch interval after a full batch | 5 | 88; seed 2: 58 | **Adopted** |
| A relay queues for 1.5 s instead of 0.5 | 132 | 237 | Not adopted |
| No relay for a first contact | 88,593 | 4,107 | Rule stays |
| The byte limit ignores the leader's spare CPU time | 256 | 339 | Rule stays |
| No early detection of a hot group | 16 | 199 | Rule stays |
| No immediate look-up if gossip names another leader | | | Rule stays: `HotRouteTest`'s longest write with a paused leader is 737 ms against 693 |
| No drift from busy relays | 0; "20 routes": 0 against 34 | 163 | No gain shown. Stays for clients that fall back on a few seeds, which the model lacks |
| Clients of a saturated relay are not paced | 13 | 128 | No gain shown. Stays because a lasting overload was not run |

## Still open

- **One route at 100,000 inserts/s** fails about 132,000 inserts in the model. After the first change, its tail spread by only two or three handoffs a second from the fourth second on,
  while two nodes were saturated and the median one was 12% busy.
- **Clients that know the leader and start at once** fail nothing, but the longest write of the fourth second takes 1.3 s. Wrong guess: they wait out a `retry_after` that came with
  their relay. Clearing it left 1.2 s, and was not kept.
- **With TLS,** those 60 machines still failed 331,000 inserts, against 535,000. Each had 4,900 sockets, and a handshake for each.
- Few seeds were not measured. Each client of the model has ten random ones.
- **Batches are small.** On 60 contended machines the relays sent 3.1 writes per batch, against 12 in the reference commit, and servers were 83% busy against 66%.

[home-node.md](home-node.md) continues with TLS, few seeds and the size of batches.
