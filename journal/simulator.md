# The deterministic simulator

## Problem

The promises must hold under any interleaving of splits, handoffs, elections and faults. Real
processes reach a few interleavings a minute and never the same one twice. So the real node and the
real client run on a simulated runtime, a whole cluster in one thread, as a pure function of a seed.
`docs/internals/testing.md` lists what a seed draws and checks.

## Choices

- **The real code, not a model.** Every bug below lies between two modules, in code that a model of
  either would have left out.
- **A random subset of fault kinds per seed.** With all kinds enabled, the cluster is mostly down and
  little is acknowledged that could be lost.
- **Faults at probes, with a probability that falls with each hit.** A rare protocol step then gets
  about as many faults as a frequent one.
- **A liveness phase with an operator.** Without it, none of the product bugs below would have shown:
  no random seed has produced a wrong answer, but many left a group waiting forever. The operator
  declares lost nodes dead with `--accept-data-loss`, and the checker still accepts no loss.
- **A process per seed.** A failed assertion or an endless loop fails one seed, not the run.

## Bugs that it found

| Bug | Failing seeds | Fix |
|---|---|---|
| A group whose founding failed stayed in gossip forever. The test for "has had a leader" was "has applied something", but a founding replica starts at position (1, 1) | 28 of 200 | See the next row |
| Our first fix, "has applied an entry of a later term", hid a rebooted group that had applied only its founding checkpoint. Its range was unavailable and no node listed the group | 4 of 40 | Test the end of the log instead |
| Gossip forgot a wiped node's old id while a group still had it as a voter, so `node remove --dead` could not name it. A first fix restored the ids in published routes and changed nothing: after a reboot a route has the checkpoint's members, while Raft waits for those at the end of its log | about 1% | Waiting replicas report those voters, and a node's mode is readable without its gossip entry |
| After a restart of all nodes, a lagging member republished a retired group, whose tombstone had been only in memory | 2 of 2,000 | A member that deleted its replica retires the route again |
| If the node that ran `init` was lost within about 0.2 s, the others held acknowledged records but no cluster id. They told the operator to run `init` again | 5 of 3,000 | The id is synced on two members before the first bucket exists |

The last fix delayed `init` slightly, which shifted the schedule of every fixed-seed scenario. Three
of them then failed, each for a real reason that its seed had been missing:

- A node that removed itself reported completion before gossip had carried its new mode anywhere.
- A write that had bypassed the known leader was forwarded to the cut-off previous one, and waited
  870 ms. The client now resends it after 250 ms.
- A node read the buckets of a scan one after another, paying a disk latency for each uncached one.
  With up to eight reads overlapping, the slowest 300-bucket scan during a failover fell from 40.6 to
  5.0 ms of simulated time. The stalled-disk scenario then showed that it had never reached the
  stalled node: it had been counting hedges caused by this slowness.

## Mistakes in the simulator itself

- It wiped a second and third disk because the cluster looked repaired: the only running node was
  the wiped one, which knew of no group.
- It restored one node's old disk onto another node.
- Its operator did not know that an old disk can predate the node's identity, and so lose that id.
- Its final batch of up to 200 KiB met a 16 KiB memtable and was rightly refused as `overloaded`
  (1 of 10,000 seeds). Such a write now gets one retry, which must succeed.
- It left a wall clock wrong if the faults ended during a jump. That exposed a real limit (1 of
  10,000 seeds): while two servers' clocks differ by over ten minutes, a write that has had an
  unanswered attempt cannot change its timestamp, and may end as `outcome_unknown`.
- A node was paused between a failed sync and its result, exited just after the faults ended, and was
  not restarted (1 of 5,000 seeds). Nodes that had this fault now get one more start.
- One outage left dozens of writes with an unknown outcome on a hot key. The linearizability search
  gave up in 7 of 300 seeds, one of which took 29 s. With at most five unresolved writes per key it
  has not given up since.

## Does it detect anything?

Each planted bug fails the history check within the first 23 seeds.

| First failing seed | Planted bugs |
|---|---|
| 3 | `barrier_ignores_unapplied`, `handoff_skips_delta`, `ignore_clip_bounds`, `ignore_coverage_gap`, `insert_ignores_unapplied_writes`, `skip_read_barrier` |
| 4 to 9 | `commit_without_quorum`, `ack_before_fsync`, `skip_deduplication`, `refusal_after_unanswered_attempt`, `drop_tombstones_early` |
| 18 to 23 | `write_ignores_freeze`, `trust_old_disk`, `handoff_drops_deduplication` |

A seed averages 1,900 operations, 27 simulated seconds and 0.51 CPU-seconds (10,000 seeds on the
busy development machine). The profile is flat, with about a fifth in the allocator.

## Retention, overload, page merges and lost quorums

The first version reached none of these. Two need a checker that permits some loss and no more.

- **Retention.** Leaving expiring keys out of the check would hide early deletion. Instead each gets
  one erasure with an unknown outcome, starting when a second node's clock first passes its expiry.
- **Lost quorums.** The operator accepts the loss of earlier writes, but the bug to find (two owners)
  loses later ones. So the workload switches to new keys at the loss, and both halves of the history
  are checked strictly.

1,000 seeds then hit expiry 24,338 times, load shedding 5,161 and page merges 357. Recovered groups
deleted a copy that another group owned 131 times (counted per replica). All 16 planted bugs are
caught, 14 of them within 33 seeds; `trust_old_disk` needs 101 and `skip_term_check` 135.

The profile is still flat: no function of the product has 5% with its callees, apart from dispatch.
Only the allocator was worth changing. The same 60 seeds took 40.8 CPU-seconds with glibc's, 34.9
with mimalloc and 32.6 with jemalloc (one run each, at the same time, on a busy machine). The
simulator links mimalloc, as the server does.

The seeds found one bug in the new ownership confirmation (about 1 seed in 1,000): it counted two
former ids of one wiped and then lost machine as two silent nodes, and waited for an operator.

## As a gate during the speed work

All tests and 1,000 new seeds ran on the main branch every few minutes while the hot paths were
rewritten. Of 43,000 seeds, 17 failed, none with a wrong answer. Eight of those were mistakes in the
simulator: the late exit above, and a final write to a key that had just expired. The rest, and the
fixed-seed tests whose schedules had shifted, exposed these bugs and the silent-host count above:

| Failure | Cause |
|---|---|
| A lost node was not replaced in time | A leadership transfer restarted the `replace-after` period |
| A new client's read failed after all holders of an index page died | A forwarder skipped silent holders only if the client named an unresponsive node, and a new client knows no ids |
| `repair` reported a running node as missing five times | A connection from before a reboot is reset at its first use, and a survey did not retry |
| 211 expired buckets had not all merged after 100 s | Each merge took a coin toss and two more rounds of 5 s, so the test passed by chance. With retention, a round now takes 2 s |
| `node remove --dead` overlooked a group | After a power loss its route was the checkpoint's, whose members had all been replaced, and the survey discarded the real replicas |
| A survivor waited forever for a running node | It had missed that node's replacement. The command now lets such a node rejoin for a minute. A survivor that missed the replacement of both peers still needs them removed |
| `repair` gave up five times | A replica moved between its survey and its listing. It now starts again |

## Profiles

The probes showed what the one distribution neglects: 60 seeds relayed 158 writes, and 60 seeds of
`hot-group` relay 152,924. 600 seeds of `data-loss` fence 2,743 members. Both began as a throwaway
build, and were kept as options so that their failures replay from a commit.

The mixed seeds accept any explicit error during the faults, so they could not check that one failure
fails no request. Of the first 1,800 `one-failure` seeds, 12 failed:

| Seeds | Cause | Result |
|---|---|---|
| 1 | The link between a handoff's two leaders failed after the commit. The target's followers only answered `not_leader`, so nobody served the range until the link returned | Fixed: a follower forwards the decision. It does not wait for the reply, which would delay its `not_leader` if the leader is dead |
| 2 | Timeouts counted as latency samples, so a few writes to one dead node gave the next attempt the whole deadline. Only `broadcast` addressing, whose clients do not poll for a new leader, then failed | Fixed: an unanswered attempt is no longer a latency sample |
| 4 | A range erasure had an unanswered attempt, and the next was `misdirected`. The client cannot divide the range and repeat it: the first attempt may yet execute, and erase a key twice | Excused at first, then [fixed](one-failure.md) |
| 2 | A leader with a hung disk answered `overloaded`, and the client shed load before the election | Excused at first, then [fixed](one-failure.md). Our first guess, the seed's 16 KiB memtable, explained only one: an insert that waits for a disk read also fills the queue |
| 3 | One-way cuts around a node that kept leading. Each attempt on a broken path doubled the timeout | Not a failed node, so this fault was taken out of the profile and documented. The mixed seeds keep it |

Two loose ends:

- The audit's one failed request in 47,014 cannot be traced, since its history is gone. That run erased
  ranges, so the third row is a candidate, as are its nodes' stalls of up to a second.
- `ShrinkingUnderLoadRetiresSurplusGroups` had failed once, on a build that was not kept. It passed on
  150 other schedules. In 20 more, the last replica left after 13 to 21 s of the 60 s allowed.

A third CPU profile of the simulator was flat again: 17% in the allocator, 10% in `memcmp` and `memmove`,
8% in the kernel and no other named function above 1%. Nothing was changed. A profile-guided
build was abandoned unmeasured, because its two compilations would have cost what it could save in one run.

## Long runs

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| "Resend a stalled write that bypassed the known leader" | 100,000 | 10,000 | 2 groups waited for a lost node. Both (seeds 101135 and 102758) were the operator's missing id: the simulator had copied a wiped disk and restored it later. The second was traced only by rebuilding that commit and searching again, since its seed had not been recorded |
| 129ecae | 200,000 | 10,000 | 2, the `overloaded` batch and the wrong clock above |
| 0ce28df | 300,000 | 10,000 | 0 |
| 16f76f8 | 400,000 | 4,500 | 0 |
| e0fa3b8 | 5,000,000 | 13,000 | 0 |
| e0fa3b8 | 6,000,000 | 62,400 | 1 (seed 6058166); see [orphaned-routes.md](orphaned-routes.md) |
| 1851a63 | 7,000,000 | 31,300 | 0 |
| Several, from 2422efc to 43474d1 | 10,010,000 and 12,000,000 | 1,700 `mixed`, 7,200 `data-loss`, 1,180 `hot-group` | 0 |
| The same | 10,010,000 | 5,400 `one-failure` | 24, all before 3a3c847. Those that we traced are of the kinds under [Profiles](#profiles), apart from one `overloaded` after a power loss. The 900 at 3a3c847 passed, with two excuses that were later removed |
| 2af4b1f | 14,000,000 | 5,000 | 0 |
| 40ecdda | 16,000,000 | 100,000 | 1, described below |
| 40ecdda | 17,000,000 | 1,000 `one-failure` | 0 |
| Three, from c9406c9 to 3f8ba79 | 18,000,000 | 11,500 `data-loss` | 0 |
| 3dbf981 | 18,100,000 | 16,250 | 0 |
| e531b30 | 19,000,000 | 100,000 | 0 |
| e531b30 | 20,000,000 | 1,000 `one-failure` | 0 |
| f2dfbc1 | 21,000,000 | 6,000 | 0 |
| d004afd (the first 37,000), ce985f5 (11,000), 4621b7d | 22,000,000 | 76,250 | 0. The first 40 took 38% more CPU time than at e531b30, partly in scans and read barriers; not traced |
| 4621b7d | 23,000,000 | 300 `one-failure` | 0 |

None of these histories had a violation. Up to 2af4b1f, no seed reached `lifecycle.route_withdrawn`, which
only `OrphanedRouteTest` covers.

### Seed 16025950 at 40ecdda

Two groups had aborted handoffs to a third, which retired. All nodes lost power 0.4 s later, and gossip
forgot the tombstone. A retirement was republished only for a group that still had a route, so the sources
went on delivering their decisions. `repair` abandoned both attempts, and the seed failed, because its
check allows `repair` only to recreate empty ranges. With that check disabled in a throwaway build, the
rest of the seed passes. We kept the check: the groups should settle this without an operator.

A node now publishes the retirements of its own former groups when it starts, and the saved view includes
retirements, for the case that those nodes have since left. Answering the decision from a tombstone would
not have been enough, since the source may know only former members of the target. Saving the view alone
would not either: it is written up to 5 s late, and the power failed after 0.4 s. The seed passes, and
`LostGroupTest` has the scenario.

An unrelated change of timing made seed 1028 fail in the same way. Any fix shifts a seed's schedule, so
passing proved nothing. A throwaway build that enabled the fix only from the last seconds of the faults
reached `handoff.target_retired` and passed.

A review at 40ecdda found [three more faults](orphaned-routes.md#replaced-disks-that-return) by reading.

## Runs before 0.4.0

On one shared 32-core machine:

| Run | Commit | Result |
|---|---|---|
| 100,000 new seeds, 199 million operations | e531b30 | All passed |
| 1,000 new `one-failure` seeds | e531b30 | No request failed |
| 76,250 new seeds | d004afd to 4621b7d | All passed |
| 300 new `one-failure` seeds | 4621b7d | No request failed |
| 16 planted bugs | 4621b7d | Each caught by seed 351 |
| `bench/chaos.py --nodes 30 --seconds 1800 --seed 5117`, on six cores | d004afd | 266 faults and 5,308 handoffs. No violation in 68,172 scans, a read-back of 3.6 million records or a history of 1.4 million operations. About 5% of the parcel requests failed explicitly; some faults stop every node |

## Review of the changes to fault tests

| Change | Verdict |
|---|---|
| The operator also declares dead an id that an old disk predates | Kept. It is a lost disk, and the checker still accepts no loss |
| A final write that is `overloaded` gets one retry | Kept. The refusal is documented, and the retry must succeed |
| Clock jumps always end before the liveness phase | Reverted. It hid a product fault; see [deduplication.md](deduplication.md#one-wrong-clock) |
| The stalled-disk scan starts from cold caches | Kept. The latency limit is unchanged, and only hedges after the stall count |
| Two retention expectations | Restored; see [retention.md](retention.md) |
| The wide scan on real processes has at most two scans in flight | Kept. Faults, timeout and checks are unchanged, and the fixed rate measured the machine |
| Full disks expect the first refusal at once instead of after 5 s | Kept. The later checks are unchanged, and two new tests cover the replacement of the full node |
| The erased key's test has ten times the records | Kept. It now also asserts that compaction wrote nothing, so the left partition still holds the erased keys |
| Retention accepts one bucket per group at any moment within 100 s | The check of the steady state, 500 s later, was added back |
| The client whose clock is ahead is refused at 201 years instead of one hour | Kept. Accepting such clients is the new rule, and a new test bounds the table |
| `RepairTest` expects no change from `repair` in three cases that used to need one | Stricter for the groups: they must settle by themselves, never with two owners, and keep the record. But three of the four actions of `repair` had lost their only test; `InconsistentOwnershipTest` now covers them |
| `RangeStaysWithheldWhileItsOwnerIsUnreachable` pauses the owner after the removal instead of before | Kept. The old order now starts no recovery, which `FormerMemberTest` covers, and the test still asserts that confirmation was postponed |
| A node whose sync was made to fail gets one more start, 1 s after the faults end | Kept. Its exit is the documented reaction, only such nodes are started, and one that stays down still fails the seed |
| A final write may be refused if its key may have expired | Kept, and stricter than before: the excuse used to cover every timestamped key, and now needs two clocks past that key's expiry |
| Full replication also requires confirmed ownership | Stricter: one more condition under the same final timeout |
| The new `one-failure` profile excuses two errors and omits one-way cuts | Weaker than its first version, and no older test changed. The two errors were [then fixed](one-failure.md), and their excuses removed. One-way cuts remain a documented limit |
| The redirect test ignores the forwards of the client's first ten reads | Kept. Servers forward for a new client by design, and every later forward must still be a redirect |
| The `one-failure` profile draws one-way cuts too | Stricter: one more fault, and still no request may fail |
| `HungDiskTest` inserts ascending keys | Kept. Rate, sizes and assertions are unchanged, and the whole load now stays on the hung leader |
| `KilledLeaderFailsNoInsert` crashes the leader just after a relay has sent a batch | Kept. The assertions are unchanged, and they already required a batch with an unknown outcome |
| `SimultaneousTimeoutsRaiseTheStallThresholdOnce` uses the estimator's new interface | Kept. Latencies and both assertions are unchanged |
| 20,000 tiny partitions may take 12 segment files instead of one | Kept, although weaker. A small store now limits its file size by design, and the bound still excludes a file per partition |
| `LostGroupTest` drains the replacement nodes before the old disks return | Kept. Otherwise the test could itself destroy a quorum of the new owner. No assertion changed |
| The mass failure, the member replacement and the resumed leader have parameters | Stricter: each old case remains, beside busy CPUs, pauses and isolation, and clock jumps |
| The truncated-entry read and the stalled stream assert that their race was reached | Stricter |
| The audit repeats keys within a batch, and imports during faults | Stricter: one more rule and more scenarios, and no older rule changed |
| `DeadNodeTest` first moves its key to the group with the lowest id | Kept. Any other group could retire before the race. No assertion changed |
| `EachPausedReplicaCostsAtMostOneHedge` lets the followers apply the write before the pause | Kept. A read that overlaps a write in flight needs the election by design. The limits are unchanged |
| `RefusalUsuallyNamesEveryOwnerInAChainOfMoves` drops pushed image adjustments | Kept. They would correct the image before the refusals that it tests |
| `NewerCopyWinsIfSourceAndTargetAreBothRecovered` retires unrelated groups that lost all three members | Kept, with the reservation that it uses an internal call. An operator would run `repair`, which withdraws such a route: in a throwaway build it restored full replication on both schedules that had failed. The test must not, because `repair` could also hide a wrong outcome of the two recoveries |

Two scenarios had tests only on a toy state machine or on the store alone: a follower that misses 200 tail
splits, and a power loss of all nodes at each file operation. `recovery_test.cc` runs them on whole nodes,
and both passed at once.

## A third of the cluster cut off at 80% load

That test ran on infinitely fast CPUs, where no backlog can outlive a fault. It now also runs with the busiest
node 80% busy (the mean is 57%), and demands no refusal from 6 s after the healing.

| CPUs | Inserts/s | Schedules with later refusals | Still refusing after 50 s |
|---|---|---|---|
| Each slowed until it is 80% busy, up to 1.9 times apart (our first draft) | 600 | At least 2 of 7 | 2 of 7 |
| Equal (the test) | 600 | 1 of 40 | 1 of 40, about 4% of the inserts |
| Equal | 6,000 | 4 of 24, at most 112 of 60,000 inserts | None; none after 16 s |

We first blamed the draft's failure on its slow nodes. A review showed that it refuses nothing without the
partition. In the failing run of the second row, the elections leave one node with three leaderships and a
saturated CPU. Leaders move only at a difference of two, and balancing tolerates wide differences below 1,000
writes/s per node, where a real core is nearly idle. Above that rate it does act, as the third row shows, so at first we left
the thresholds. Nodes now [shed leaderships](other-schedules.md#a-saturated-leader-after-a-partition) at any rate.

## Scenario tests on other schedules

We ran all scenario tests on 16 other schedules (`RPSTORE_SEED_OFFSET`), and 15 tests failed on at least one.
Most of the failures that we read were set-ups that missed their race, or figures just past a limit. None showed a
wrong answer. Three looked like product faults: on 3 schedules a hot route still had inserts of 0.4 to
2.7 s at the end of its recovery, once the index had not merged to one page after
900 s, and on 6 schedules `status` missed some nodes whose first packet took 3 s. They were, and there
were more: [other-schedules.md](other-schedules.md) has the causes, fixes and numbers.

## Runs with file faults and hash slots

| Commit | First seed | `mixed` | `data-loss` | `one-failure` | `hot-group` | Failed |
|---|---|---|---|---|---|---|
| bcaa931 | 5,000,000 | 6,000 | 3,000 | 800 | 200 | 2 |
| a0eb1d1 | 6,000,000 | 6,600 | 2,000 | 1,000 | 400 | 3 |
| 15ed50c | 7,000,000 | | | 2,500 | | 0 |
| b9650bf | 8,000,000 | 1,500 | | 1,000 | | 0 |

None of the five was a wrong answer.

| Seeds | Cause | Fix |
|---|---|---|
| 5003209 | The checker's limit on the retention cutoff ignored jumps of monotonic clocks | In the checker ([retention.md](retention.md)) |
| 5001907, 6001862 | Over 120 CPU-seconds: a scan of a finely spread range unpacked the same index page for every segment | It is unpacked once. A scan still walks all its segments at each step, which only such fragmentation makes slow |
| 6000747, 6000806 (`one-failure`) | A new client's batch became a dozen or more requests, all forwarded to the failed leader. With the retry budget spent, one was resent every 750 ms, and the last ones timed out | A request without a known owner is resent at its timeout once later requests succeed promptly. In the fleet model, `cold-start-small` failed 19,304 inserts before and 19,283 after, and `busiest-route-small` was unchanged |

## Retries of a finely spread scan

Of seeds 30000000 to 30019999 at 7cf6865, only 30005257 failed, by the limit of 120 CPU-seconds. Each of a scan's thousands of segments backed off by itself, so
five clients drove 36,000 requests to the limit of forwards in 1.5 s. A scan now spaces its retries by 5 ms once the retry budget is empty. The whole seed then has
833 such requests and passes in 72 s. About a quarter of that is `ScanOperation::Advance`, which visits every segment at each step.
With that fix (f9e963b), seeds 31000000 to 31019999 all passed, with 39 million operations.

## Runs with one balancer

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| 1e925bf | 50,000,000 | 87,530 | 154: [149 refused starts](missing-files.md), [four incomplete repairs](forced-recovery-ownership.md), and one by the CPU limit |
| 1e7b655 | 61,000,000 | 1,000 | 1: [an avoidable loss in a forced recovery](dead-nodes.md) |
| feb80bf | 64,000,000 | 10,000 | 0 |
| 930611a | 70,000,000 | Over 57,000; stopped short of 100,000 | 1, by the CPU limit |
| 81ea8a4 | 80,000,000 | 25,000 | 1: [a survivor that was joining](dead-nodes.md#a-survivor-that-was-joining) |
| 4591798 | 83,000,000 | 20,000 | 0 |
| 7e37cee | 83,020,000 | About 15,000 | 23: a removal that skipped a group without saying so |
| a99945b | 84,000,000 | 17,500 | 0 |
| 6db5996 | 84,017,500 | 27,500 | 0 |
| c94d3cf | 84,045,000 | Over 30,000 | 1: `verify` crashed its node |

In that last seed, 84078635, `verify` compared the number of a group's reports with the number of its members. The report of a replica outside the route hid a missing one,
which it then dereferenced. It now looks up each member.

Both seeds that reached the limit pass without it: 50000889 in 217 CPU-seconds and 70013863 in 124. Both have 1 KiB keys and broadcast many look-ups, on 36 and 18 nodes.
The second switches to `addressing=image`, in which broadcasts are not shared.
With all 32 virtual cores busy, a seed took 1.3 CPU-seconds on average, so 100,000 need 70 minutes. We had planned with half of that.

Under ASan, seed 2 of `one-failure` exceeded the limit on a busy machine. It makes 16,600 handoffs, and takes 15 to 17 s in a release build, before and after these changes.
The limit is now ten times as long under ASan only. The release build runs the same seeds, so only a finite slowdown that is particular to ASan goes unnoticed.
