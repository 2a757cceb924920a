# damaged-replica-discards-last-readable-copy: a replica with other damage deleted the last readable copy of a block

**Found by** a model-run test.

**Symptom.** One replica had damage in other blocks than its two peers. After a pause it installed a peer's damaged snapshot, and 324 of 2,000 records were in no replica and no copy.

**Cause.** Only a replica without a failed checksum retained a `damage` copy.

**Fix.** Every replica retains one before it installs a damaged snapshot.

**Cost.** A member of a damaged group retains another copy each time it falls behind the log.

**Test.** `DoubleDamageTest.ThirdMemberWithOtherDamageRetainsItsFiles`.
