# s3-expired-token-reads-as-damage: An expired token made intact points look damaged (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** `list-backups` exited with 0 and printed `damaged` for every point, and an increment became a full backup.

**Cause:** Every unlisted HTTP status counted as damage, and S3 reports an expired token as 400.

**Fix:** Only an absent, short or undecodable file, or a local read error, is damage. Any other refusal fails the command with 3.

**Test:** `test_refused_read_is_no_damage`.
