# stream-memory-dead-values: `scan_stream` holds the blocks of overwritten values

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** Streaming 0.9 MiB of records took 850 MiB, after 4,000 large values in the range had been overwritten by short ones.

**Cause:** `DecodeRuns` keeps every decoded block, even one without a surviving record, and a page ends by its live bytes only.

**Fix:** If less than a quarter of a piece's decoded bytes is live, the client copies the live records and frees the blocks. Cost: that
copy.

**Test:** `test_stream_does_not_keep_the_blocks_of_overwritten_values`.
