# zone-outage-blocks-spread: no range moved or spread while one of three zones was down

**Found by:** an independent model-run test of outages.

**Symptom:** A route that became hot after a zone had failed stayed on one group, and a third to four fifths of its inserts were refused.

**Cause:** `SampleTargets` accepted only groups whose members were all up, and with three zones every group had one down. The last load sample of a down
node also still counted, so a busy node that failed would have blocked its groups as targets.

**Fix:** A group whose leader and one follower are up takes spreads, load transfers and divisions, if the source also has a member down. A down node has no load.

Nine one-core nodes, 240,000 inserts/s on one route, one run each:

| Build | The zone fails | Groups of the route | Failed inserts of 3.6 million | Insert p99, ms |
|---|---|---|---|---|
| Before | After the spread | 5 | 0 | 2,267 |
| Before | Before the load | 1 | 2,831,269 | |
| After | After the spread | 5 | 0 | 1,526 |
| After | Before the load | 4 | 0 | 1,556 |

## Why such a handoff is safe

- The protocol never counted on three running members. The source logs Commit only after the target has committed every chunk, and deletes its copy only after
  the target has committed the decision. Both are ordinary entries, so they are synced on a quorum, here both running members. A member could always fail during a handoff.
- If the target has no quorum after all, for example because its second member has rebooted and is unverified, it commits no chunk, and the source aborts.
- The range has two running replicas before and after. A healthy group gives nothing to a degraded one.
- The down member catches up from the log or a snapshot, as after any outage. The source's down member learns of Finish in the same way. Until then it is one of three, and serves no read.

**What it costs.** Moved records that were written before the outage had a third copy on the down machine, in the source group. The target's down member never had them, so until it
catches up, the loss of both running disks leaves them only in that stale replica of another group. Every write during the outage has two copies too. A spread
moves almost no records, and a load transfer mostly tails. Rotation, rebalancing and evacuation, which exist to move old records, therefore still wait.

## One slow follower

With a zone down, a leader needs its one remaining follower. If that was 500 ms late, the leader stepped down, although the election needed the same follower.
Stepping down exists so that two followers which the leader cannot hear can replace it. So a leader whose other voter fell silent well before now waits 4 s. It still
refuses proposals after 300 ms. The price is 4 s more without a leader if two one-way cuts follow each other. A congested follower with excess load also makes its groups' leaders move ranges, which now have targets.

**Tests:** `ZoneOutageSpreadTest`, `BalanceTest.GroupWithAMemberDownTakesOnlyLoadAndOnlyFromAnotherSuchGroup`, `ElectionTest.StallsOfTheOnlyRemainingFollowerCauseNoElection`.
