# k13-stray-quotes: two stray quotes merged all rows between them

**Found by:** an independent model-run test of the known bugs.

**Symptom:** Without `--time-column`, 1,003 rows with the notes `"fragile` and `pipe 12"` became 2 records, with exit status 0.

**Cause:** The file is valid CSV, and only a valid time identified an enclosed line as a row.

**Fix:** A quoted cell is ambiguous if its first and last line would have all columns were its quotes stray, and two of its lines would be
valid rows. That stops the import, even with `--skip-invalid`, which would otherwise store the lines of a real cell as records. Cost: such a
real cell, as in `a,"Street 1` followed by `Oslo, Norway"` in a file of two columns, needs `--multiline-cells`.

**Test:** `CsvImportTest.CellThatMayEncloseRowsStopsTheImport`.
