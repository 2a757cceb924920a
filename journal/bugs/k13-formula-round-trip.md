# k13-formula-round-trip: a CSV export and import changed values that resemble formulas

**Found by:** a model-run review of the manual.

**Symptom:** `=1+1` came back as `'=1+1`, with exit status 0.

**Cause:** The export protects spreadsheets with an apostrophe, which import kept. `=1` and `'=1` also had the same export.

**Fix:** The escape is now reversible: apostrophes before a formula get one more. A file does not say whether it is an export, so import
stops at the first such cell unless `--formula-escapes` is `remove` or `keep`. Always removing was rejected, since it changes cells that
were typed so. Cost: other files with such a cell need the option.

**Test:** `CsvImportTest.ExportImportsExactlyWithoutItsFormulaEscapes` and `EscapedFormulaIsAmbiguousWithoutAnOption`.
