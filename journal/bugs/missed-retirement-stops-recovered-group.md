# missed-retirement-stops-recovered-group: A node that a recovery missed retired a group that was serving (partly fixed)

**Found by** an independent model-run test of retained copies, in the simulator.

**Symptom.** A group retired while one of its members was down. A forced recovery started from that member, and [missed a node](recovery-misses-unknown-node.md) that knew of the retirement.
When that node returned, all three replicas of the recovered group were deleted, and its ranges had no owner. On real processes, three groups deleted themselves and `status` listed 35 unavailable ranges.

**Cause.** A retirement had the highest version in gossip and the highest position in tombstones and probe replies, so it superseded every later generation.

**Fix.** A retirement has the highest version, term and position of its own generation. Route versions and terms already begin with the generation, so no format has a new field: the existing comparisons let a later route
replace the retirement, and a later snapshot replace the tombstone. A replica is deleted only if neither its log nor the source of its snapshot has an entry of a later generation.
A survey, `repair` and the source of a handoff compare generations too. A replica that has applied its retirement deletes itself without gossip, which may have a later route.

| Rejected idea | Objection |
|---|---|
| Only keep the replicas of a later generation | Gossip would accept no route of them |
| Compare a replica's term | A nominee that never wins an election would stay for good |
| Compare its commit position | After a restart that is the checkpoint's, which may predate the recovery |

On real processes, five groups of the survivor had retired. After the missed node had returned, no range was unavailable, and a scan returned all 3,000 records.

**Second fix.** Two recoveries that missed each other chose the same generation. A nominee now starts one above the number of days since 2026, by its own clock. The command could have raised the term that it sends, but that term also tells the nominee whether its group has changed since the survey.

**What remains.** Two retirements cannot be told from one of the recovered group:

- One that 0.6.0 or an unfinalized 0.7.0 wrote. 0.6.0 recognized only the highest version and position, and no record of the generation is left. 0.8.0 refuses such nodes, and so always names the generation.
- One that followed an earlier recovery of the same day, if the later recovery missed that too. A generation has 16 bits, so it cannot hold a finer time.

An old tombstone could be read as one of a low generation. That was not built: it would no longer retire a group that 0.7.0 retires after a recovery by 0.8.0 and a rollback, and every gossip entry of it would need another version than 0.7.0 gives it.
The case needs a survivor that has been down since before the upgrade to 0.7.0 was finalized.

**Recovery.** Each replica retains a `retired` copy, which stays because the cluster has dead nodes. `repair` recreates the ranges, and `restore` of the salvaged copy refills them.

**Peers.** TiKV's Online Unsafe Recovery excludes the case by its precondition: the operator must name all stores that cannot be recovered, and those must not restart (its page in the TiDB manual).

**Tests.** `MissedRetirementTest`, `MembershipTest.RoutesAndRetirementsMergeByGeneration`, `RetainedCopyTest.RetirementOfAnEarlierGenerationDeletesNoReplica` and `spec/retirement.pml`.
`RetirementBeforeUpgradeTest.RecoveredGroupOutlastsATombstoneOfAnEarlierRelease` is the expected failure of the first remainder, and checks the recovery. `RecoveredGroupOutlastsARetirementAfterARecoveryOfAnEarlierDay` checks the second fix.
