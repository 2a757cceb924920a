# slow-chunked-upload-closed: A chunked HTTP upload was cut off after 30 s despite progress (fixed)

**Symptom:** At 15 kB/s, a value of 1 MB was stored with `Content-Length`. With chunked encoding the node closed the connection.

**Cause:** A chunked body reserves memory as it arrives, in a loop of its own, which the [timeout for each 256 KiB](slow-http-download-truncated.md) had missed.

**Fix:** That loop records its progress too.

**Test:** `test_slow_transfers_finish_and_a_stalled_one_is_closed`.
