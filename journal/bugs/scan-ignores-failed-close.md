# scan-ignores-failed-close: `scan > FILE` exited with 0 after an error that only `close` reports (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** A volume with a write-back cache was over its quota. The file had 9,039 of 20,000 records.

**Cause:** Commands only flushed standard output, and the kernel discards the error of the close at exit.

**Fix:** Every command closes a duplicate of the descriptor before it succeeds. One that has changed records does so after its summary, and exits with 4.

**Rejected:** syncing every output file. It would add a disk's latency to each `get`, and only a saved cursor relies on durability.

**Test:** `test_late_write_error_fails_the_command`.
