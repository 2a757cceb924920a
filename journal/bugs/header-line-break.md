# header-line-break: A CSV header with a line break in a cell was refused

**Found by** an independent model-run test of files as people save them.

**Symptom.** A spreadsheet whose header has a wrapped cell, such as `"Weight⏎(g)"`, ended with "no header has the column".

**Cause.** `FindHeader` tried each line alone.

**Fix.** It also tries the lines between two that have an odd number of quotes. If those would be a header and a row with stray quotes, the import stops as it does
for such a data row, and `--multiline-cells` continues it. Column names match regardless of line breaks.

**Tests.** `CsvImportTest.HeaderCellMayHaveLineBreaks` and `HeaderCellThatMayEncloseARowIsAmbiguous`.
