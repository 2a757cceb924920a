# load-moves-later-than-0.6.0: a slow machine with an average load keeps its ranges for a minute (open)

**Found by** a model-run review of 0.7.0.

**Symptom.** Ranges move only off a congested node, and off a slow machine with an average load only after 60 s. Reads that wait only for a disk never move their range.

**Cause.** [The rules that ended needless moves](../placement-at-rest.md). Most periods of steal time end within that minute, and the load signal has no disk time.

**Narrowed.** Such a machine now [gives away its leaderships](slow-replicas-saturate-group.md) after 1 to 5 s, even its only busy one.

**Tried.** Moving ranges off a saturated machine after 5 s changed no figure of three seeds with contended hosts, nor of two with slow followers. In the traces, such a node soon completes too few requests to count as loaded. Nothing was tried for disk reads.

**Test.** `BalanceTest.SlowMachineThatStaysSaturatedGivesRangesAway` is the expected failure.
