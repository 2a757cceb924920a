# queued-upload-lands-late: a write that waited for HTTP memory ran long after its caller had closed

**Found by:** an independent model-run test of the clients and connectors.

**Symptom:** Slow uploads held a node's memory for bodies. A `PUT` timed out behind them, and 12 s later overwrote a newer acknowledged value.

**Cause:** `RefuseLateWrite` did not count the wait for memory, and the rest of a large body arrives only once it is read, so it looked new.
Nothing checked the connection later either: in the queue of the parsing thread, or between the slices of a batch.

**Fix:** That wait counts against the 250 ms of a closed connection. From 2.5 s after a large write starts, the server polls its socket; once
the caller has closed, the write is not parsed and no further slice is sent.

**Cost:** A caller that only half-closes gets `unavailable` in the same cases. A close that has not arrived yet cannot be seen; see
expired-write-lands-after-pause.

**Tests:** `test_upload_whose_caller_closes_while_it_waits_for_memory_is_refused` and `test_batch_sends_no_slice_long_after_its_caller_has_closed`.
