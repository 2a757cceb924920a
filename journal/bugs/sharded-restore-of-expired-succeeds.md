# sharded-restore-of-expired-succeeds: `restore --shard` exited with 0 although every record had expired (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** All shards exited with 0, and the cluster was empty.

**Cause:** A shard was exempt from the check, since others might have had records to store.

**Fix:** A shard that skips records and stores or keeps none fails, like any other selection.

**Test:** `test_sharded_restore_of_only_expired_records_fails`.
