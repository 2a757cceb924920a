# slow-http-download-truncated: An HTTP response that was making progress was cut off after status 200 (fixed)

**Found by** a model-run trial of bugs that were reported against other stores.

**Symptom.** A client that read a scan of 13 MB at 2 Mbit/s got status 200 and about 11 MB. A slow upload failed in the same way, though with an error.

**Cause.** One timeout of 30 s covered a whole body.

**Fix.** The timeout restarts after each 256 KiB, in both directions. That is a minimum rate of 70 kbit/s, so a caller cannot hold the node's memory for
long by reading a byte at a time. The socket has `TCP_NOTSENT_LOWAT` at the same size: otherwise it is writable only once a third of its send buffer has drained,
and the node would not see a slow reader's progress. A caller below that rate still gets a body that is shorter than its `Content-Length`.

**Test.** `test_slow_transfers_finish_and_a_stalled_one_is_closed`.
