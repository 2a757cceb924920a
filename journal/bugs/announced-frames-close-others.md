# announced-frames-close-others: four bytes from one client closed the connections of others

**Found by:** a model-run reading of the transport.

**Symptom:** While a connection had announced a frame of 32 MiB and sent nothing more, a node with the smallest `--memory-limit` closed every
client whose frame spanned two reads. Separately, one to three bytes of a length prefix never timed out.

**Cause:** A frame counted with its announced size, and at the limit the newest sender was closed. A partial prefix counted as no frame.

**Fix:** A frame counts up to one huge page beyond its received bytes, and at the limit the client that has been silent longest is closed. A
partial prefix starts the 60 s timeout.

**Tests:** `test_stalled_frames_close_no_connection_that_is_sending` and `FramingTest.PartialLengthPrefixCountsAsAnIncompleteFrame`.
