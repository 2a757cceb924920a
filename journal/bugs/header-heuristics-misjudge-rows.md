# header-heuristics-misjudge-rows: The new header checks refused valid rows, and skipped some above the header

**Found by** a model-run test of the fix.

**Symptom.** `P2,damaged,lost` below `parcel,damaged,lost` stopped the import, and `P1,,` above the header was skipped as a title. No release had the first.

**Cause.** A digit in the key counted only beside one column name, and a row needed two filled cells.

**Fix.** A row whose key has a digit is a header only if it has the key's column names and another. Above the header, one word with a digit is a row, and so is the start of a row of several lines.
`type,key` below `key,value` still needs `--single-header`, since it has two readings.

**Tests.** `ImportLayoutTest.ColumnNameCanBeData` and `RowAboveTheHeaderStopsTheImport`.
