# parity-rewrite-fills-disk: Adding parity to older files used up the disk reserve (fixed)

**Found by:** an independent model-run test of the upgrade on real processes, before the release of 0.7.0.

**Symptom:** After `upgrade finalize`, three nodes whose segment files had second hard links went from 130 MiB of free space to between 1 and 3 MiB, although they already refused inserts.
A retained copy, or a snapshot of the file system before the upgrade, keeps the old bytes in the same way.

**Cause:** The rewrite had only the check of every compaction, which requires space for one job. That suits jobs that free space, but this one adds 1.7% at best and the whole file at worst.

**Fix:** The scrubber requests the rewrite only if the disk would stay above the level at which replicas start to leave. A later pass retries it.

**Tests:** `ParityUpgradeTest.RewriteDoesNotUseTheDiskReserve`.
