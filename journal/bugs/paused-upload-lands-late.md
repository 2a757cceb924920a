# paused-upload-lands-late: A node that was paused during an HTTP upload executed the expired write

**Found by** an independent model-run test of the fix for `expired-write-lands-after-pause`.

**Symptom.** A node was paused for 4 s between a PUT's header and its body of 300 KB. The body then overwrote a later put.

**Cause.** The wait was the age of the last byte, and the caller's kernel sends the rest of a large body after the node resumes.

**Fix.** A stall of the HTTP thread since the header counts toward the wait.

**Test.** `test_upload_that_a_pause_interrupts_is_refused`.
