# archived-parts-stop-increments: Every increment failed once S3 had archived an earlier part (fixed)

**Found by:** a model-run test with a mock server, before any release had it.

**Symptom:** A lifecycle rule had moved old parts to an archive, and each `--incremental` exited with 3.

**Cause:** The [verification of earlier parts](increment-trusts-damaged-parts.md) passed on the refusal of a read.

**Fix:** It skips a run whose parts are refused, verifies the others, and prints a note. Credentials that have expired still fail the run, at its first write.

**Test:** `test_increment_follows_archived_parts`.
