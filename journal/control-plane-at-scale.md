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

**Retention** needs only the leaders. Its reports classify the replies every 100 ms, ask the voters of the groups that lag or elect, and end once every group's leader has confirmed.
Unanswered calls stay pending, so a slow node still counts. A leader checks its records as soon as it has logged the period, and a new leader logs it without waiting for its first tick.

## Results on 600 and 1,000 processes

`bench/control_plane.py --nodes N --directory /dev/shm` on an otherwise idle 32-vCPU AMD EPYC virtual machine, under its checked load of 500 inserts and 5 scans a second.
Once a second, a random node of one zone pauses for up to 2.5 s. Each cell is one model-run run: 25 calls of `status`, or five of retention. Every such call succeeded, and every read-back found all records.

| | Target | 600 processes | 1,000 processes |
|---|---|---|---|
| `status`: median; longest | 2 s | 0.86 s; 1.62 s | 1.60 s; **2.14 s** |
| `status`: calls that reported an unavailable range | 0 | 0 | 0 |
| Retention without stalls: median; longest | 5 s | 0.87 s; 1.24 s | 2.64 s; 3.62 s |
| Retention with stalls | 5 s | 1.63 s; 1.89 s | 3.73 s; **5.83 s**, two calls over 5 s |
| Forced recovery of 72 groups, from the command's start until every range serves | 60 s after the lease's end | 28.9 s, of which the command took 18.3 s | No result |

The lost nodes had been off for over 15 s when the recovery began, so it waited only for the rest of their leases. On 1,000 processes, our time limit ended the script before it had printed the result,
while it waited for a load of 90 s that had started about 125 s earlier. Why that load had not exited is unknown.

The times depend on the CPU that the processes share. With 600 on 16 cores, beside a second such cluster, `status` took up to **2.54 s** (20 calls, no false alarm), and retention without the poll of the
leaders took 3.8 s in the median even without stalls. We did not profile the misses. Each change of retention makes every node save its view six times, which is a likely cause at 1,000.

### Polling the leaders

Before this change, the estimate waited up to 2 s for every node. A retry waited for the stalled leader until its timeout, although a successor had been elected, and a poll gave up after 1.3 s and
forgot the groups that had confirmed. The commits before and after it, with the new leader's proposal included; median and longest:

| | Before | After |
|---|---|---|
| 600 processes, with stalls | 3.73 s; 6.34 s | 1.63 s; 1.89 s |
| 600 processes, without | 0.98 s; 1.39 s | 0.87 s; 1.24 s |
| 30 processes on a busy host, with stalls, ten calls, both builds at once | 2.10 s; 4.38 s, and one call refused | 0.95 s; 1.95 s |

It costs the node that runs the command ten classifications a second. The census and `node remove` keep their sequential rounds, since each of their rounds must wait for every node that it asks.

## Earlier results on 150 processes

`bench/control_plane.py --nodes 150 --calls 15 --lost-nodes 12 --timeout 100`, on five cores of a busy host. Once a second, a random node of one zone pauses for up to 2.5 s.
Each column is one model-run run, and both ran at the same time. The second lacks the poll of the leaders, the early end of a retry, and the last item of the next section.

| | Before | After |
|---|---|---|
| Forced recovery of 72 groups, from the command's start | Unfinished after 100 s | 32 s, which includes the wait for the leases |
| CPU time of all nodes meanwhile | 309 s | 71 s |
| `status`: calls that reported an unavailable range, of 15 | 8 | 1 |
| `status`: median; longest | 1.0 s; 4.1 s | 0.9 s; 2.7 s |
| `config set retention`: exit statuses; median | 4, 2, 2; 4.4 s | 0, 4, 0; 12.3 s |

A further run of the last case succeeded three times, with a median of 8.3 s. The command needs four reports and six saves on a majority in sequence,
and each report met another stalled node. We guessed that only fewer steps would help, which would need a new proof of [the order of versions](bugs/delayed-retention-deletes.md). Polling the leaders sufficed.
The changes were not measured one by one.

`StallingClusterTest` checks the targets on 30 simulated nodes: `status` and a forced recovery while a new node pauses for 3 s every 700 ms, and retention while one pauses for 2.5 s every second.
Without the poll of the leaders, retention took up to 6.5 s there.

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
