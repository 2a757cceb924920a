# key-column-value: `--key-column value` dropped the other of two columns

**Found by:** an independent model-run review of the code, and then reproduced.

**Symptom:** The row `value,note` stored its key as its value, and lost the note.

**Cause:** With two columns, the one named `value` was the value even if it was the key.

**Fix:** The value is then the whole row, for CSV and JSON Lines.

**Test:** `CsvImportTest.KeyColumnNamedValueDropsNoOtherColumn`.
