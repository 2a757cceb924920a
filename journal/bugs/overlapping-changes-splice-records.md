# overlapping-changes-splice-records: Overlapping `changes` runs exported a key with another record's value (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** Two runs of one hourly export appended to one file. A line was valid JSON with a value that was never stored, and twice the cursor became unreadable.

**Cause:** Nothing locked the cursor, and stdio ended each `write` at a multiple of 4 KiB, inside a line.

**Fix:** A run holds `FILE.lock`, and a second one exits with 3. `StandardOutput` passes a batch to one `write`, which is atomic in a file.
A pipe or a socket interleaves large writes, so there it holds a record lock, as GNU make does for its jobs' output. `flock` would not exclude shards that have inherited one descriptor.
`changes` now ends an incomplete last line before every batch, not only at its start, since another shard that shares the file may be killed at any time.

**Rejected:** writes of at most `PIPE_BUF`, which a longer line defeats.

**Cost:** two more system calls for each batch to a pipe. A paused writer blocks the others of its output.

**Tests:** `test_second_run_on_a_cursor_is_refused`, `test_shards_that_share_a_pipe_write_whole_lines`.
