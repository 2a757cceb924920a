# bulk-load-leaves-long-rebalancing: After a bulk load, an idle cluster keeps handing off ranges for minutes

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The fullest of 24 nodes had 1.9 to 3.1 times the mean after the load, and over 1.4 a minute later, in two of two runs. The idle cluster made 3 to 17 handoffs per node and minute.

**Cause.** A rotation mostly missed a sweep's insertion point, since it cut at an old sampled key and assumed records of 200 bytes. Afterwards a group shed 32 MiB every 3 s, whatever its size.
And a file of any size began to copy an excess of 8% once a rotation had been due for 15 s.

**Fix.** A sweep is cut at its newest key, and leaves a full node within a second. Copying is limited only while the cluster has reads, and in proportion to the data. A file that grows slowly rotates late, and copies only an excess of 15%.
[sweep-rotation](../sweep-rotation.md) has the figures, the variants and the cost.

**Tests.** `BulkLoadTest`, `LoadPlanningTest.SweepMovesWithItsInsertionPointHoweverLongTheSampleIs`, `BalanceTest.SmallExcessOfASlowlyGrowingFileIsNotCopiedAndRotatesLate` and `RebalancingIsPacedOnlyForReadsAndInProportionToTheData`.
