# changes-example-skips-failed-batch: The guide's C++ loop skipped a batch that it had failed to apply (fixed)

**Found by:** a model-run test.

**Symptom:** `ApplyAndSave` returned false once, and no later window had that batch's records.

**Cause:** False only stops the window, and `end.cursor` follows that batch. The example assigned it in either case.

**Fix:** After a failure the example returns to the saved cursor, and the guide states the rule.

**Rejected:** a cursor before the refused batch. A consumer that stops after each batch, as a page of HTTP or Python does, would never advance.

**Test:** none; the library is unchanged.
