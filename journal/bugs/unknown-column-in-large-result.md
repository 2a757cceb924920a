# unknown-column-in-large-result: a misspelled `--columns` name gave an empty column in a result over 64 MiB

**Found by:** an independent model-run test of the known bugs.

**Symptom:** The scan exited 0, while a smaller one exits 2.

**Cause:** The check was skipped while more records could follow, and never repeated.

**Fix:** The check runs again at the end of the stream.

**Test:** `test_streamed_result_keeps_a_late_member_and_refuses_an_unknown_one`.
