# Independent review of relaxed tests and of the safety-critical changes since 0.4.0

A model that wrote none of this code read each changed or deleted test, and the code of term claims,
scan coverage, deduplication, spread and gather, and the file inventory.

## Tests that were weaker than their promises

| Test | What it had lost | Now |
|---|---|---|
| `ManyTinyPartitionsShareFewFiles` | One file became 12 | 12 is exactly the writer's limit for a small store. A new test requires one file of a store over 8 MiB |
| `test_scenarios_fail_no_request` | At most two wide scans at a time, also during faults | The benchmark's default of 200. It passed three of three runs on two cores of a loaded machine |
| `NodesThatFailTogether...AreSoonDown` | It skipped groups whose route had changed | It checks every group that keeps a quorum |
| `ClientsThatKnowTheLeaderStartAtOnce` | The failures of five seconds | No insert may fail |
| `QuorumReturnsAfterTheTimeout` | The same | No insert that starts after the healing may fail |
| `ConcurrentWideScans...` | The default options | It runs with both budgets; the default one delays no scan |
| `QueueDelayAloneLimitsThePendingWrites` | No retry in the set-up | Restored |
| `RelayCutOffFromTheLeaderFailsNoInsert` | A probe whose mechanism still exists | Restored |
| `SilentRelayGetsNoClients...` | A running relay that only clients cannot reach | `RelayCutOffFromItsClientsFailsNoInsert` has that fault |
| `PopularityThatChangesEvery20Seconds...` | Hot periods of 6 s became 2 to 4 s, with the same limit on spreads | Restored |

All pass without a change to the system. One stricter version does not: when 2,000 clients that know
the leader start at once, the fourth second is not normal, as it is after the other disturbances.
The longest inserts of the first eight seconds took 859, 1,816, 2,803, 3,134, 292, 516, 202 and
200 ms. The test keeps its eighth second.

Accepted as they are:

- `MassFailureTest` calibrates for longer, to the same utilization and tolerance.
- `UnreadableFileFailsTheStartAndKeepsItsRecords` replaces a test that required the loss of records.
- The audit's `corrupt-*` scenarios do the same damage, and also require a refused start after the
  deletion of a listed file.
- The simulator permits one more erasure for each write of an already expired key, since a
  handoff's target may have an earlier cutoff. It still rejects an early loss and a reappearance.
- `WritesBeyondTheQueueLimit...` needs 40 MiB instead of 20 since the queue's own limit was deleted.
  `WritesWithoutCreditsStopAtTheMemoryLimit` tests its replacement.
- The tests of write windows, the admission queue, the stall estimate, shedding, the sync delay and
  packet sharing went with their mechanisms.

## Code

Reading found no lost write and no wrong record. It found one wrong status. A node denies a request
as a whole, and a client combines calls into one request. So with the role `inserter`, one forbidden
put failed the valid inserts beside it. The parts of a denied request are now sent again one by one.

To check the tests too, 24 safety conditions were disabled one at a time. The tests of the
component detected 19; no simulator seeds were run. These five now have tests:

| Disabled condition | Consequence |
|---|---|
| A combined request carries its oldest first-send time | A retry executes again after its result was pruned |
| It carries its newest first-send time | A result is pruned while a retry is still accepted |
| A gather raises the target's epoch if that is the higher one | The bucket's epoch falls, so images keep the old descriptor |
| An outdated retention setting erases nothing in a gather | The target loses records of its own slots |
| A checkpoint that was moved away is not replaced | Putting it back rolls the replica back |

The review also found that a damaged or unwritten inventory hid a missing checkpoint. [That is fixed](missing-files.md#without-a-usable-inventory);
until then a test showed only that such a node formed no quorum with a stale peer.
