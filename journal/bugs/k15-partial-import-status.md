# k15-partial-import-status: exit status 3 followed a partial import or restore

**Found by:** a model-run review of the manual.

**Symptom:** Status 3 means that nothing was stored, but an import that met a full disk or an outage exited 3 after storing records.

**Cause:** The command returned the code of the first failed record, and ignored the other batches.

**Fix:** After an error the bulk writer collects the outcomes of all batches that it has sent. If any record may be stored, the command
exits 4, and the message keeps the original code.

**Test:** `BulkWriterTest.ImportIsARefusalOnlyIfNothingIsStored`.
