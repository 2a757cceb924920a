# retention-guard-bypass: A restarted node that knew no group accepted a destructive retention

**Found by** an independent model-run test of import, backup, retention and upgrade.

**Symptom.** After a stop of all nodes, a drained node started first and accepted `retention 18m` without `--accept-data-loss`. The
others adopted it and deleted 1,000 records.

**Cause.** A survey without groups had no expiring record and no silent group. Whether the period was shorter was judged by that
node's own setting.

**Fix.** The node first reads the setting from [a majority](delayed-retention-deletes.md). A shorter period, or any period after an
unfinished change, needs an estimate from the owner of every key: their bounds digests cover the key space, or two complete surveys in a
row have an estimate from every group.

**Test.** `RetentionChangeTest.RestartedNodeWithoutReplicasApprovesNoShorterPeriod`.
