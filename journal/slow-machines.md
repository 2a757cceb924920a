# Why hedges did not hide one slow machine

## Problem

On 450 servers, scan p99 was 21 / 29 / 53 / 67 ms under `depots` and 40 / 49 / 95 / 105 under `any-route`. The reports of that run, by latency band:

| Scans | Count | Hedges | Barrier, ms | Abandoned requests, ms | Transfer, ms |
|---|---|---|---|---|---|
| `depots`, up to 100 records, 50 to 100 ms | 54 | 2.2 | 11 | 35 | 13 |
| The same, over 100 ms | 28 | 3.9 | 32 | 65 | 25 |
| `depots`, over 40,000 records, 50 to 100 ms | 76 | 1.3 | 3 | 8 | 42 |
| `any-route`, up to 100 records, over 100 ms | 184 | 2.2 | 18 | 29 | 74 |

The slowest small scans had asked every replica and still waited. Under `any-route`, 47% of the 1,351 listed scans over 50 ms ran on two of the ten
dispatcher machines, and 48% in five of the 94 seconds. Plain TCP's p99 was 410 ms on one of those two. No choice of a replica helps there.

## Method

The fleet model had no suspensions. It now pauses each server for 5 to 100 ms (log-uniform), at random times. A throwaway patch printed every scan and read the variants from the environment.

    rpstore_fleet_model light-load --servers 24 --routes 20 --preload 800000 --profile any-route --writers 100 --insert-rate 9000 \
        --scan-rate 200 --dispatchers 2 --warmup 8 --duration 38 --suspension-rate 1

Rows pool seeds 1 and 2: 5,060 tail scans and 5,020 history scans of up to 10,000 records, and 1,790 larger ones. Cells are the p99 in ms and the share over 50 ms.
A large scan's p99 is uncertain by about 10%. The rates are not fitted to the real hosts.

## Cause 1: a follower cannot read a live tail without its leader

A follower learns of a commit from the next append. The last round of a busy tail is thus always uncommitted on the followers, and the slower one may not even have it.
The hedge waited in its barrier for the same paused leader, or for an election.

| Option | Verdict |
|---|---|
| A commit notice after each round | Not built: a fifth packet per round, and no help if the leader stops in mid-round |
| The leader syncs before it sends, so that a follower's own sync commits | Not built: every write waits for two syncs in sequence, and the slower follower still lacks entries |
| Return uncommitted entries | Not linearizable |
| **The followers exchange their logs and commit what both have synced** | Built. It sends nothing while the leader answers |

| Fault | Build | Small, tail | Small, history | Large |
|---|---|---|---|---|
| 1 suspension a second | Before | 22; 0.34% | 18; 0.04% | 49; 0.84% |
| | Exchange | 20; 0 | 18; 0.02% | 44; 0.39% |
| 2.5 a second | Before | 51; 1.09% | 30; 0.22% | 68; 2.85% |
| | Exchange | 35; 0.24% | 30; 0.30% | 75; 2.35% |
| The busiest leader is paused; 10 s around it, a third of the samples | Before | 17; 0.24% | 13; 0 | 42; 0.66% |
| | Exchange | 16; 0 | 12; 0 | 40; 0.33% |

These are figures of the second version below. The later ones change only which answers a barrier accepts.

**Three versions were wrong**, and the third reached the main branch. The log was safe in all, but reads were not.

1. We forgot that the barrier assumes an established leader to know every commit of its term. A follower returned a write, and the resumed leader then
   returned the older value. The simulator found it in seed 29 and in one of 400 others.
2. The followers then refused to support the leader's reads until an append reported that commit. But the leader can answer first, learn of the commit and report it,
   before the follower answers the same barrier. `GroupRandomizedTest` found it in its 28th seed.
3. Each answer now carries the follower's exchanged position, which is compared with the leader's position in its own answer. The client does so for a leader read.
   But a follower that lost its disk forgot that position: see the [review](#review-of-the-exchange).

The first version started an exchange whenever the client named the leader as unresponsive, which it does for up to 3 s. A timer of 5 ms on the follower replaced that, since it needs no hedge first.

### Review of the exchange

A review with a new model, `spec/log_exchange.pml`, found no lost write and two stale reads. A deterministic test of the C++ returned the old value for each before its fix.
Both need a disk to be lost and repaired during one read. The simulator and the audits had found neither.

| History | Fix | Test |
|---|---|---|
| B and C commit a write by an exchange, and B returns it. The leader answers a later read without it. B loses its disk, is verified again, and answers that read with an exchanged position from before the write | A replica counts its log as exchanged when it becomes verified. The verification entry follows all that it can have lost | `LeaderBarrierIsNotStaleAfterAFollowerLostItsDisk` |
| Older than the exchange: A and B acknowledge a write that C lacks. C starts a barrier. B is rolled back, answers unverified and is repaired. Then A is rolled back and answers. The three answers were the quorum of all replicas, and C had not yet applied the write | A barrier counts only verified answers | `AnswersOfTwoSuccessivelyRolledBackReplicasAreNoQuorum` |

The second fix has a cost, which was not measured. After two members have rebooted, the third serves reads only once one of them is verified and has been asked again, within 150 ms of that.
The alternative was to recompute the reader's own answer after each unverified one. It costs no availability, but fails if the reader is in only one half of a joint configuration.

A scenario of the model bounds the events. A restart keeps the witness, a reboot keeps only the disk, and a rollback loses any suffix of the log.
`spec/run.sh` checks seven scenarios with 3.4 million states, and 12 mutants, in 43 s on six cores of a busy machine. Larger ones ran once each, with hash compaction:

| Elections | Writes | Restarts | Reboots | Rollbacks | Reads | States, millions | Result |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 0 | 1 | 1 | 25 | No violation |
| 1 | 1 | 0 | 1 | 1 | 1 | 19 | No violation |
| 1 | 1 | 0 | 0 | 2 | 1 | 8.6 | No violation |
| 0 | 3 | 0 | 0 | 2 | 1 | 9.9 | No violation. It had found the second history |
| 2 | 1 | 0 | 0 | 0 | 1 | 16 | No violation |
| 2 | 1 | 0 | 0 | 1 | 0 | 4.9 | No violation |
| 1 | 2 | 0 | 0 | 1 | 1 | | Unfinished after 400 s |
| 2 | 1 | 0 | 0 | 1 | 1 | | Unfinished after 780 s |

One counterexample was the model's fault. It asserted for an entry that term 3 had already committed that the leader of term 2 had it.

The model leaves out membership changes, fences, forced recovery, compaction, snapshots, handoffs, two candidates in one term, and liveness. Followers have unsynced entries in only one scenario.
These cases were checked by reading the code and by the tests in `log_exchange_test.cc` and `handoff_test.cc`, and none was wrong:

| Case | Why it is safe |
|---|---|
| Learners and joint configurations | The two followers must be a quorum of the latest configuration in the committer's log, which is a prefix of the leader's |
| A fence, also of a forced recovery | It discards the reports, and no exchange runs while a voter is fenced |
| Compaction | Nothing is relayed to a follower behind the compaction point |
| A snapshot | It restarts the replica, whose log then ends at or after every commit that it took part in |
| A handoff's Commit | Only the source's leader delivers a decision, after applying it, and every later leader has it |

Seven rules of the C++ and the first fix were removed one at a time, and a new test failed for each.

## Cause 2: the hedge budget was empty when it was needed

A hedge starts near the 95th percentile, and the budget earned 5% of the replies. By the reports' rounded means, the `any-route` run hedged about 4% of its requests.
At 2.5 suspensions a second, with the exchange:

| Variant | Small, tail | Small, history | Large | Hedges per scan |
|---|---|---|---|---|
| A refund is revoked if the slow reply arrives | 35; 0.24% | 30; 0.30% | 75; 2.35% | 0.086 |
| It is not revoked | 32; 0.14% | 27; 0.06% | 61; 2.12% | 0.102 |
| **And the second hedge's delay is not doubled** | 32; 0.08% | 29; 0.10% | 56; 1.68% | 0.109 |

## Variants that were dropped

Each was applied alone to the first version of the exchange.

| Variant | Suspensions a second | Large: before | After | Verdict |
|---|---|---|---|---|
| Unlimited hedges | 1 | 43; 0.45% | The same | The budget binds only at the higher rate |
| | 2.5 | 68; 2.07% | 54; 1.68% | The bound for any budget |
| A budget of 10%, no reserve, no doubling | 2.5 | | 55; 1.51% | As good as the refund, but doubles the useless hedges of an overload |
| Half of the budget is reserved for requests of twice the delay | 2.5 | | 70; 2.68% | |
| Second hedges may use the whole budget, without doubling | 2.5 | | 75; 2.96% | The reserve stays |
| Stripes are hedged 30% earlier, with unlimited hedges | 2.5 | 54; 1.68% | 54; 1.40% | 54% more hedges. So no takeover by idle replicas was built |
| First requests 40% earlier, likewise | 2.5 | | 53; 1.34% | 77% more hedges |
| Stripes go to followers that have not answered the term check, likewise | 2.5 | | 60; 2.23% | The rule stays |
| No postponement while the client's link is busy | 1 | 43; 0.45% | 45; 0.56% | 32% more hedges. The rule stays |
| Replicas are not chosen by load | 1 | | 44; 0.67% | The rule stays |
| | 1, `--slowdown 1.8` | 62; 3.52% | 72; 3.80% | |

## On real machines

One run of the first version, together with a change of the relays, on 60 servers at 73% busy under the busiest routes, left the scan p99 unchanged at 60 / 64 / 121 / 173.
The gains above are measured only in the model.

## A step's cost

`ScanOperation::Advance` visited all segments, and then up to 2,048 of them again. `ScanWindow` now keeps the window's totals and an index of the segments that need work.
Simulator seed 30005257 took 47 s of CPU time before and 30 s after, in one run each. The change also alters the seed's schedule.

A step still offered every queued segment of the window to the planner. With many small buckets, most are stripes that wait for a replica, and each cost a look-up in the image and a choice of replicas after every reply.
The walk now ends after a number of waiting segments that grows with the pending requests, so a wide scan still reaches idle groups. Received segments have an index of their own.
A cold `scan --count` of 75,000 buckets with incompressible values (six nodes, `scatter`) took 5.6, 10.7 and 7.3 s of client CPU time before, and 3.9, 5.2 and 5.3 s in the same three runs after.

Wrong guess: that the transfer window was the limit. With 41,000 buckets of compressible or erased values, the scan took under 1.1 s before the change.
Open: most of these scans send 23,000 to 36,000 requests, over half of which bring an image adjustment. One that sent 4,700 took 1.2 s.
