# failed-start-pins-threads: after a failed start with more threads, a node refused its previous `--threads`

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** The node started with neither setting, and the message advised discarding its replicas.

**Cause:** The failed start left its new `thread-N` directories behind.

**Fix:** A start that fails with an error removes the directories that it created. No loop has run by then.
The removal is repeated if it fails: on an overloaded machine, the test once left a directory with only `membership`, which a worker thread writes during the start. That race was inferred from the file, and not reproduced.

**Test:** `test_failed_start_with_more_threads_allows_the_previous_count`.
