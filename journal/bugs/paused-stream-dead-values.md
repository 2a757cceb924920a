# paused-stream-dead-values: a paused asyncio stream held 60 MiB in a range with overwritten values

**Found by:** an independent model-run test of the Python fixes.

**Symptom:** With 70% of the values overwritten, each paused stream held 60 MiB instead of about 16.

**Cause:** Since the fix of k25-paused-stream-memory, a queued batch keeps its decoded blocks, but its page counted only the live records.

**Fix:** The page counts the blocks if they are larger. Cost: smaller pages, and so more requests per stream.

**Test:** `test_paused_stream_counts_overwritten_values_in_its_page`.
