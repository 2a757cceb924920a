# erased-value-stays-in-log: An erased value stays readable in the write-ahead log (open)

**Found by:** an independent model-run test of erasure.

**Symptom:** A record was stored, and its route erased. After 75 s and a restart, a `.wal` file of each of the three idle nodes still had the value in plain text. No request returns it.

**Cause:** A log file is [recycled](../docs/wal-format.md), not cleared, so it keeps its contents until later writes overwrite them. An idle node makes none.

**Why it is open:** Clearing the log would need a checkpoint of every group of the node, a switch to another file, and zeros in all free files, after each erasure. That alone would promise nothing:
the value also stays in segment files until they are compacted, in retained copies, in backups, and in blocks that the file system has freed.
The manual [says so](../docs/security.md#not-covered), and recommends an encrypted file system.

etcd does not clear its log on a deletion either. It removes whole files, and one [report](https://github.com/etcd-io/etcd/issues/12841) lists files that span weeks.

**Test:** `test_erased_value_leaves_the_data_directories` is the expected failure.
