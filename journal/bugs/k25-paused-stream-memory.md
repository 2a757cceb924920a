# k25-paused-stream-memory: a paused stream of small records holds ten times its page size

**Found by:** an independent model-run test of suspected bugs.

**Symptom:** Each paused `AsyncClient.scan_stream` over records of 20 bytes held 155 MiB instead of 16.

**Cause:** A page ends after 16 MiB of keys and values, but each converted record takes about 150 bytes more.

**Fix:** A page counts 150 bytes more per record, and an asynchronous stream converts 256 records at a time as they are consumed. The count
alone left 73 MiB, because one batch can exceed a page.

**Test:** `test_paused_stream_of_small_records_holds_about_one_page`.
