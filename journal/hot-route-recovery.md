# Recovery of a hot route

## Problem

On [600 one-core VMs](fleet.md) the busiest route, with 24,000 inserts/s from 5,000 clients, never recovered
from the cold start. It had run well on 30 VMs with 900 clients. [Relays](write-relays.md) protected the
leader only in the steady state.

## Reproduction

Simulated machines got an optional CPU: one core that receives packets in arrival order. The saturated
machines of that run handled 9,000 to 13,000 packets/s, so a packet costs 100 µs. A frame costs 5 µs, a byte
25 ns and a connection 200 µs (all three estimated), and a sync the measured 400 µs. A new connection is
delayed by 30 ms. The model is harsher than a real node, which reads other nodes' sockets first.

With 60 nodes and 5,000 real clients at 5 inserts/s, a load that rose over 6 s was healthy. **Each of six
disturbances took goodput to zero,** where it stayed for the 4 to 10 s that we simulated. After a cold start
the four holders of the route's index page had 11 s of queued work and the leader 5 s: the same roles as the
saturated VMs. Real VMs later agreed: on 60 of them 0.2.0 failed inserts for 17 s. So the number of clients
mattered, and our rehearsals had too few of those.

Every path outside the steady state cost a fixed node one packet per client, and then repeated on a timeout:

| Path | Saturates |
|---|---|
| An image miss is forwarded | Page holders, then the leader. A late reply is dropped with its IAM, so nobody learns |
| A relay forwards each write that the old leader declined | The same |
| A stalled client polls a follower | The followers, which then cannot elect or commit |
| A client leaves its relays after 750 ms, two failures, or a refusal by a leader without relays | The leader |

## Steps

60 simulated nodes, 5,000 clients, one seed. Failed inserts, and the longest write in ms. Each row includes
those above it.

| Build | Cold start | Twice the clients | Leader killed | Leader paused | Leader's zone | Follower's zone |
|---|---|---|---|---|---|---|
| 0.2.0 | Collapse | Collapse | Collapse | Collapse | Collapse | Collapse |
| Shared look-ups for misses, declined writes and polls; the asked node becomes the relay; early detection of a hot group; silent relays replaced | 0; 1,732 | 0; 131 | 0; 1,187 | 0; 1,188 | 16,610; 5,000 | 0; 977 |
| Rebalancing by a fraction of the clients; no leaving the relays on failure; a backoff holds its window slot | 0; 332 | | 0; 160 | 0; 1,045 | 0; 1,517 | 0; 680 |

- **Rebalancing one request in 128** suits clients with hundreds of requests a second. With five, four relays
  stayed saturated for 5 s after a failover. A hash of the client id now selects the fraction that moves.
- **A dead relay attracted clients,** because its share of the traffic was the lowest.
- **Wrong guess: a stalled write under an active leader means a cut-off relay.** The first test for that also
  matched a slow leader: it fired 32,460 times in a second, and the clients ran through their contacts to the
  followers. It now requires a leader that has answered this relay and then stopped.
- **The batch interval counted only assigned relays.** On 30 nodes of a third the speed, a paused leader failed
  6,054 inserts in 4 s and was not recovering. With all senders counted (and a slower ramp before the fault),
  none failed.

**Wrong guess: a load proportional to the number of nodes is small enough.** At 600 nodes, one look-up and one
stream of batches per node saturated the group again. Hence 32 delegates per group, which every node computes
from gossip. 600 simulated nodes:

| Build | Cold start | Leader's zone | Leader killed |
|---|---|---|---|
| Any node asks the members and relays | 72,783 failed in 5 s; no goodput | 75,404; a sixth of the goodput | |
| **Delegates,** and one pending miss per node and page in place of two | 0; 824 ms | 0; 1,657 ms | 0; 289 ms |

## Each change by itself

The final build with one mechanism disabled, at the size of `HotRouteTest`: 48 nodes of half the speed and
2,000 clients. Inserts acknowledged in the fourth second, of 10,000, and the longest write in ms.

| Disabled | Cold start | Leader killed | Leader's zone |
|---|---|---|---|
| Nothing | 9,947; 1,032 | 9,978; 144 | 10,004; 1,279 |
| Redirects of writes from a shared look-up | **0** | **0** | 8,630; 4,216 |
| Polls through shared look-ups | **0** | **Collapse during the 3 s ramp** | The same |
| Staying on the relays after failures | 9,947; 1,032 | 9,978; 144 | 10,004; 1,279 |
| Early detection of a hot group | 9,939; 1,042 | 9,989; 190 | 10,051; 1,385 |
| Replacement of silent relays | 10,045; 1,032 | 9,978; 144 | 9,776; 1,281 |
| Counting all senders in the batch interval | 10,163; 1,039 | 9,962; 185 | 10,135; 1,511 |
| All six | **0** | **Collapse during the ramp** | The same |

The first two are each necessary, and neither is sufficient. The third matters in longer disturbances: without
it, goodput was still zero 9 s after a 6 s loss of the quorum, and clients that knew the leader and started at
once failed 58,446 inserts instead of 12,507. The last three show little or no gain at this size. They stay for
the symptoms described above, and were not disabled at 600 nodes.

## Not built

| Option | Why not |
|---|---|
| The relay finds the new leader and resends | The client needs its polls anyway, to detect a dead relay |
| Redirect every miss, as for scans | The page holders would still receive a packet, and a connection, per client |
| Accept the reply to a timed-out attempt | Unnecessary once the queues are shorter than the timeout |

## A regression

Never leaving the relays assumed that a broken relay is silent. The code review found one that fails fast: its
connections to the leader are reset, nothing stalls, no poll runs, and its clients fail indefinitely. A client
then changed its relay at every seventh failure of a write (496a5d1). With an empty retry budget that took over a
second on 3 of 40 schedules, so it now does so after 200 ms of failures, and whenever that time has doubled: 0 of 81.

## Real machines

Two clusters used 44.6 core-hours. [fleet-early-results.md](fleet-early-results.md#the-busiest-routes) has the table. On 60
servers a cold start went from 316,697 failed inserts to none, and the loss of a zone failed none. That build
was essentially the third row of the first table above. Its read-back did not run, because the script passed a start time
in the past.

On 240 servers with 20 routes the overload ends by itself, but is not gone:

- **The cold start failed 114,286 inserts in 8 s.** The two hot groups that we examined began with 3 and 5
  relays, because a leader counts the requests that it has answered (871 and 1,460 a second) and not those that
  are offered. One lost its leader after 1.6 s. Leaving the clients on the delegates for the first second is the
  next thing to try. The cause is not isolated, and the simulator does not show it.
- **Two episodes of 5 s** failed 17,137 and 46,437 inserts. The first began when the route ranks changed with the
  zone down, and the second when the zone returned. Both times a hot group's two replicas were 86% to 96% busy.

## Still open

Clients that know the leader and start at once send it 300 ms of traffic before their first poll. In
`HotRouteTest` that fails 12,500 inserts over 3 s. A smaller initial window would not help, since each client
sends only one or two requests in that time.

After the loss of a zone, clients still wait about 1 s. The longer waits came from a new leader that assigned dead
relays; see [other-schedules.md](other-schedules.md#a-hot-route-after-the-loss-of-a-zone).
