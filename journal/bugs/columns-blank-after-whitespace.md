# columns-blank-after-whitespace: columns are empty for a JSON value that starts with whitespace

**Found by:** an independent model-run test of the clients and the HTTP API.

**Symptom:** A scan with `columns` succeeded with empty cells for objects that had a space or line break before the opening brace.

**Cause:** `record_columns.cc` recognizes an object by its first byte.

**Fix:** Leading JSON whitespace is skipped.

**Test:** `TableOutputTest.ObjectAfterWhitespaceHasColumnsToo`.
