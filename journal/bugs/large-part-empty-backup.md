# large-part-empty-backup: `backup` with a large `--part-size` wrote empty parts and exited 0

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** 2,100 values of 1 MiB with `--part-size 4GiB` gave a complete backup of 12 bytes.

**Cause:** Protobuf's `SerializeAsString` returns an empty string for a message over 2 GiB.

**Fix:** `--part-size` is limited to 1 GiB, a failed serialization is an error, and a part with an empty key range is refused when it is
read.

**Test:** `test_part_size_beyond_the_limit_is_refused`.
