# Operator commands while nodes stall

## Problem

Model-run measurements of 0.6.0 on 600 processes that shared ten cores:

| Case | Result |
|---|---|
| Forced recovery of 70 groups | Unfinished after 3 minutes and 4,898 attempts. 18 s at 150 nodes, 46 s at 300 |
| `status` during a zone outage in which no request failed | 6 of 43 calls reported unavailable ranges |
| `config set retention` | Exit status 4 after 14 s |

All three needed one round of reports in which every node answers and every group has a leader, and repeated the whole round otherwise. Among 600 nodes and 1,200 groups such a round is rare.
Each recovered group also collected two rounds of its own every second, which caused the stalls that failed them.

## Decisions

**Ask again only for what is missing.** A `RetryPolicy` names the nodes or groups of a further round, and their replies replace the earlier ones. Reports were never a snapshot,
so this is no weaker than a slow round. A retry for groups ends once their leaders have answered.

**One census for all recovered groups.** The active node with the lowest id collects the two rounds for every request that arrived before it began. A requester accepts the result only if
the coordinator knows the same nodes and dead nodes. Any node can coordinate, so a requester moves on after a failed ping or eight refusals. The backoff grows to 10 ms per node, and at most 6 s.
Before `upgrade finalize`, each node is its own coordinator.

**Claims are retried per group,** 32 at a time. Only a leader answers, because the request must also invalidate a `repair` that it has registered.

**`status`** waits 1.3 s, and then asks the voters of the electing groups again.

**Retention** polls with a timeout of 300 ms, and then asks only the groups that lag. A leader checks its records as soon as it has logged the period.

## Results

`bench/control_plane.py --nodes 150 --calls 15 --lost-nodes 12 --timeout 100`, on five cores of a busy host. Once a second, a random node of one zone pauses for up to 2.5 s.
Each column is one model-run run, and both ran at the same time. The second lacks the early end of a retry, and the last item of the next section.

| | Before | After |
|---|---|---|
| Forced recovery of 72 groups, from the command's start | Unfinished after 100 s | 32 s, which includes the wait for the leases |
| CPU time of all nodes meanwhile | 309 s | 71 s |
| `status`: calls that reported an unavailable range, of 15 | 8 | 1 |
| `status`: median; longest | 1.0 s; 4.1 s | 0.9 s; 2.7 s |
| `config set retention`: exit statuses; median | 4, 2, 2; 4.4 s | 0, 4, 0; 12.3 s |

A further run of the last case succeeded three times, with a median of 8.3 s. So retention misses its target of 5 s under these stalls. The command needs four rounds of reports
and six saves on a majority in sequence, and each round met another stalled node. Fewer steps would need a new proof of [the order of versions](bug-delayed-retention-deletes.md).
The changes were not measured one by one.

`StallingClusterTest` checks the targets on 30 simulated nodes: `status` and a forced recovery while a new node pauses for 3 s every 700 ms, and retention with one more paused node per command.
With a new pause every 2 s, an intermediate version took up to 6.5 s for retention there.

## Wrong guesses

- **That asking again would end the false alarms of `status`.** In the simulator it still reported up to six of 60 groups, and the census never finished. Most of these groups had answered with a leader.
  Gossip then brought a later term while the round waited for a stalled node, and the classification took that leader for one that had resumed from a pause. Each retry only gave more groups time to change.
  `FormerLeaderPolicy::kAccept` counts such a report if a quorum of the voters answered. It suits callers that need only a past state: an earlier handoff cursor adds claims, and an applied setting is committed.
  Forced recovery, drains and `repair` keep the strict rule.
- **That retention waited only for the reports.** With one paused node it took 5.8 to 6.4 s in the simulator. Each leader started its check at its next tick, up to 1 s later, and lost another tick
  whenever it asked the paused member for the time.
- **That only other groups' elections mattered.** One recovered group stayed unconfirmed for over 80 s, because the balancer kept handing its leadership to a node that stalled, and each new leader
  starts over. The leader count now moves no such group, and the first request for claims waits 1 s instead of 5.

## Rejected without building

- **A cached census.** One that began before a range was withheld can miss a group that was created in between and received the range.
- **A census per node, with backoff.** The 70 leaders run on about as many nodes, so it would save little.
- **Claims in the census.** They would save 84,000 calls, once. But the coordinator would carry every withheld range to every group, and the claims protocol and its model would change.
