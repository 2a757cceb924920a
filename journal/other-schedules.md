# Scenario tests on other schedules

## Problem

Each scenario test has a fixed seed, so it checks one schedule. On 16 others, [15 tests failed](simulator.md#scenario-tests-on-other-schedules)
at least once. Any change of timing could therefore fail the suite, and the failures could hide product faults.
We traced each one with `scripts/sweep_schedules.sh` and `SPDLOG_LEVEL=trace`, which logs the probes. None was a wrong answer.

| Test | Failing schedules | Fault in the product |
|---|---|---|
| `MassFailureTest/1` | 3 of 40 | A saturated node kept its leaderships |
| The same | 1 of 40 | Gossip missed half of the failed nodes |
| `ZoneOfTheLeaderLosesPower` | 5 of 16 | The new leader assigned dead relays |
| `QuorumReturnsAfterTheTimeout` | 2 of 6 in the worst sweep | Some clients starved while the others drained their backlogs |
| `StatusCountsNodesWhoseFirstPacketIsSlowAsUp` | 6 of 16 | A node whose own report had been relayed was used as a relay, over the same slow link. Now only direct responders are, and any of them if no peer of the subject has replied |
| `PagesMergeAfterTheirBucketsDo` | 1 of 16 | An image that lost part of a bucket and learned it again kept several entries for it, so the page never looked underfull. Insertion now rejoins them |
| `RepairRecreatesNoRange...` | 1 of about 15 | `repair` gave up when its survey met a leadership transfer. It now surveys once more |

## A saturated leader after a partition

Elections ignore load. Balancing by count then waited 5 s and a random time, moved a random leadership, and
stopped at a difference of one. A node with the busiest route and two more groups stayed at 100% CPU.

| Option | Result |
|---|---|
| Shed above a measured CPU use | Not built. A node that batches by arrival is nearly busy over a wide range of rates, and shares its core with its workers |
| Chains of transfers that restore equal counts | Not built. Equal counts can still put the two busiest groups on one node |
| **Shed above 1.25 times the mean load plus three standard deviations** | Needs no absolute rate. The deviations keep a few requests a second from moving anything |

| Build | Schedules of 40 with refusals later than 6 s after the healing |
|---|---|
| Before | 3 |
| Only: balancing by count overloads no follower | 3 |
| Only: shedding | 1 |
| Both | 0, but 1 of 40 further ones |
| **Both, and one transfer a second instead of one in 2 s** | 0 of 40, twice |

**Wrong guess: margins alone prevent elections in a steady cluster.** With one node lost for good, the counts stay
unequal, and on 1 of 16 schedules noise caused four transfers in ten minutes. Shedding is now limited to the minute after a
takeover or a change of the nodes. It starts after 2 s, so it does not shorten the first stall of a failover.

## Failed nodes that nobody monitored

Four of 12 nodes were cut off, but after 15 s the others had marked only two as down. That is no mass failure, so they
started 14 replacements at 80% load. A node is called by its predecessor and on average three others. If all of
those fail with it, its next caller needs two first-call timeouts of 5 s, once for each node of such a run.

Its groups know within a second, so a leader now suspects a member after 5 s of silence. With 50 consecutive ids of 100
failed, some were still up after 11 s on 16 of 16 schedules before. Now that happens only if the group's leader
changes meanwhile, which restarts the 5 s. Suspecting a neighbor after one first call was rejected on paper: slow first packets
are common on large virtual networks.

A review found a regression in the first version. A node with a hung disk is silent in its groups but answers gossip, so it
refuted 114 suspicions in 120 s, and refutations raise every node's timeouts. A lasting silence now counts once per leader: at most 2.

## A hot route after the loss of a zone

The new leader chose relays among the nodes that gossip called up, a third of which were dead. It moved clients from
working relays to them, found them silent 250 ms later, and drew again. On the two worst schedules it also
handed the tail off within a second of its election, and the next leader began again.

A new relay is now pinged, and a client that has a relay moves only to one that has answered. A flooded leader
with no confirmed relay still assigns the others. Ranges also stay for 2 s after an election, while the outage distorts the rates.

| Build | Failing schedules | Longest insert, ms |
|---|---|---|
| Before | 5 of 16 | 2,928 |
| Only the 2 s | 2 of 16 | |
| Only the ping | 0 of 40 | 1,110 (16 schedules) |
| **Both** | 0 of 40, twice | 1,086 (16 schedules) |

With the ping, the 2 s show no gain of their own in this test. They stay because the distortion does not depend on relays.

## Unfair write windows

After a 6 s outage, 2,000 clients each hold 20 writes, and the leader is saturated for 6 s more. Each needs 5 writes/s and
would get 8 or 9. We first suspected that the windows regrew too slowly, because no node showed a backlog. But the leader
was 100% busy, and the mean window was large enough.

A window halved whenever its answers were 250 ms slower than the client's fastest. Saturation holds the latency at that limit,
and the fastest latency was 30 ms for one client and 95 ms for another, by chance. So the first shrank to one request
and had its writes refused, while the second grew to six.

| Build | Refusals in seconds 3 to 9 after the healing | Schedules |
|---|---|---|
| Before | 20 to 1,523 | 6 |
| Only: a decrease in proportion to the excess delay | 0 to 45 | The same 6 |
| Only: the fastest latency counts as at least 125 ms | 58 to 103 | The same 6 |
| The proportional decrease, and a fastest latency under 125 ms counts as zero | 1,463 to 8,980 | The same 6 |
| The proportional decrease and the 125 ms | 0 to 16, but 333 on a later schedule, which failed | The same 6 |
| **That, and small windows keep growing up to a larger delay** | 0, and 47 on that schedule | 12, including that one |

The fourth row also equalizes the clients, but at a lower latency, where goodput fell to 8,000 to 11,000 a second. The cost of the
chosen design is that a client under lasting overload starts to shed load at a latency of 625 ms instead of 250 ms.

Three real nodes on one core were offered 300,000 inserts/s by 2,000 clients, on a busy machine. Goodput was 51,000, 74,000 and
64,000 before, 70,000 and 83,000 with the fifth row (run alternately with those), and later 72,000 and 83,000 with the last. Of 3.6 million
inserts, at most 170 had an unknown outcome before, and at most 202 after.

## Set-ups that missed their race

No assertion or limit of these tests changed. The causes in rows 4 to 7 are inferred from the code, not traced in the failing run.

| Test | Why it missed | Now |
|---|---|---|
| `RouteOfARecoveredGroup...`, two of `FormerMemberTest`, `ClientThatKnowsOfTheRecovery...` | The removal made the key's group surplus, and it retired | The key is in the group with the lowest id |
| `NewerCopyWins...` | The four lost nodes included all members of a third, empty group | That group is retired |
| `EachPausedReplicaCostsAtMostOneHedge` | The leader paused before its followers knew of the commit | They apply the write first |
| `RetryAfterALostAcknowledgment...` | Scattering left the bucket with its first owner | It is also moved explicitly |
| `RelayedInsertsFollowAMovedTail` | No relayed write met a former leader outside the new group | The tail is also moved to a group without that node |
| `WideScanPaysOneDelayForAStalledDisk` | The reader, which prefers leaders, never waited for the rebooted node | The disk hangs once the node leads a group |
| `EstablishedReader...DeposedLeader` | It counted 14 term claims for 12 groups, while `balanced` was moving buckets | Moves stop before the count |
| `ConstantMovesWithCrashes...` | None of 30 crashes met an undecided handoff | A 31st follows a freeze |
| `MassFailureTest/1` | CPU samples of 2 s vary by as much as the calibration's tolerance | The same 16 s end with two samples of 6 s |

Three more tests assumed what the product does not promise, and were changed:

| Test | Schedules | Why it failed | Now |
|---|---|---|---|
| `HotRouteThatChangesEvery20Seconds...` | 2 of 40 | The second route started in a group that already had relays. Its leader was 65% to 70% busy, and a spread needs more than 70% | CPU costs are 15% higher; the assertions are the same |
| `TlsClientRelaysWritesUntil...` | 2 of 61 | A group whose last reply had kept the relay got its next write more than 5 s later. Such an entry lasts 10 s | After the same 8 s, no connection is postponed, at most 5 writes are relayed in 10 s, and none after that |
| `ClientsThatKnowTheLeaderStartAtOnce` | 1 of about 40 | A range moved 12 s before the end of the set-up, and its new owner renewed a relay entry | The set-up has up to three seconds, instead of one, to see a second without a relayed write |

Our first longer calibration took 28 s. On 1 of 40 schedules, the slowed CPUs then could not return the larger file within the final scan's 5 s.

The retention test had failed on 2 of 16 schedules with growing deduplication bytes. We could not reproduce that. Their
ratio was at most 1.00 on 150 schedules under `balanced`, and 0.96 to 1.04 on 30 under `scatter`, against a limit of 1.3.

## Still open

All 236 tests ran on offsets 401 to 416, at 4e4a540 plus the hung-disk fix. Five of the 3,776 runs failed, none with a wrong answer.
That sweep was not repeated afterwards.

| Offset | Test | Cause | State |
|---|---|---|---|
| 401 | `MassFailureTest/1` | A node was still saturated by the client's backlog when it had shed all leaderships but one. 15 inserts were refused in the seventh second, where the limit is six | Open |
| 403 | The same | The final scan of the whole file runs on the slowed CPUs. It took 1.3 to 3.2 s on five other schedules, and here failed explicitly at 5 s | [Fixed in the client](read-rule-ablation.md#a-new-clients-wide-scan) |
| 410 | `LeadershipsSettleAfterANodeIsLost` | A transfer by count was held back because it would overload the follower. Five minutes later noise allowed it, and two more followed | Open. A cluster that has lost a node can thus still hold an occasional election |
| 406 | `RefusalNamesTheOwnerOfAHalf...` | No scan was refused, since image adjustments are now pushed | The test drops them. 0 of 40 |
| 415 | `OverloadedRelayLosesItsExcessClients` | Each window moved an interval of client ids, so the remaining clients then all moved or all stayed. 4 of 40 schedules | 0 of 200 if the id is multiplied by the window's salt instead of added to it |

Failures of later builds, none of them a wrong answer, and none with an expected failure:

| Test | Schedules | Observation |
|---|---|---|
| `LostGroupTest.StatusDoesNotBlameStoppedFormerNodes...` | Offset 7 at f78c83e | The handoff of its set-up never commits; not traced |
| The simulator's seed 50000889 | At 40d7b59 | 130 CPU seconds against a limit of 120. With `broadcast` addressing, 36 nodes and buckets of 4 KiB, its 865 scans cause 104,000 broadcasts, spread over the whole run. It passes |

## The last two

| Test | 0.6.0 | With the fix |
|---|---|---|
| `NodesThatFailTogether...AreSoonDown`, offsets 1 to 200 | 16 failed | 0 |
| `ZoneOfTheLeaderLosesPower`, offsets 1001 to 1300 | 1 failed | 0 |

The second column's build also has other changes of 0.7.0, so an offset is another schedule there. The second row is too small a sample to show a gain.
The evidence for that fix is the deterministic tests of [its cause](bugs/owner-omits-siblings.md).

**A change of leader restarted the silence.** In the four failures that we traced, the balancer transferred a leadership 3 to 5 s after the failure, just before the
leader would have suspected the failed member.

| Option | Result |
|---|---|
| No transfer while a member is silent | Not built. Shedding after a mass failure needs exactly these transfers |
| Pass the silence to the next leader | Not built. It needs a new field in Raft's messages, and misses an election |
| **After a second of silence, the node probes the member by gossip until it replies** | The measurement belongs to the node and outlasts the leadership. It costs one probe a second for each silent member |

A node with a hung disk answers the probes, so it is no longer suspected at all. Its test allowed one or two refutations, and now allows none.
