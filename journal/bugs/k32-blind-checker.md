# k32-blind-checker: after a quorum loss, the simulator and the audit accepted the loss of any write

**Found by** an independent model-run review of the tests, on 0.5.0.

**How it showed.** 10,000 new seeds passed on a build whose forced recovery lost writes on real processes in eleven ways.

**Cause.** After a quorum loss the simulator checked only keys that were first written later, and the audit let every key of a listed
range take any earlier value. The simulator also ran the runbook only once, with no fault between its steps.

**Fix.** `HeldWriteChecker` samples each group's newest log position every 20 ms until the loss, and the survivors' positions until the
forced election. The newest sample that a survivor had reached gives a time; each key must then hold the last write acknowledged before
that time, or a later one. The audit runs `verify` before it stops the survivor, and requires the writes from before it. The simulator
draws a learner beside a stale voter, closed states, restarts, paused and repeated commands, `repair` between them, a second
loss, and a damaged segment while the two other replicas are down in turn. The profile `quorum-loss` draws a loss in every seed.

**On 0.5.0's protocols,** with these additions:

| Profile and seeds | Failures |
|---|---|
| `quorum-loss`, 1 to 1,000 | Four avoidable losses: 713, 829 and 974 with no fault after the loss, and 98 with a full restart and a closed state. Two owners after the survivor was lost during its rebuild: 662 |
| `data-loss`, 1 to 1,500 | Two avoidable losses, with the checker's first version. A damaged snapshot spreads to a second replica and the group never recovers: 200 |

No seed failed through a paused or repeated command alone, and the audit's new rule was not run against 0.5.0: its scenario has no learner.

**What failed.**
- Reading the survivors' records would miss a closed replica and unapplied entries, so the checker compares log positions.
- The first version exempted a handed-off range only if `repair` recreated one. Seed 558 lost such a range legitimately, and a third,
  older copy was confirmed instead. The exemption now applies whenever the survivor's log may end just after a handoff.
- A flipped bit in a random file, or in every segment, failed none of 3,200 seeds. In the logs that were read, a compaction hit the
  damage within a second and closed the replica again before it could serve a snapshot. The fault now damages each group's largest file.

**Test.** `simulator_profile_quorum-loss`; the cases `survivor had the record` and `survivor had the value` of `tests/audit/test_checker.py`.
