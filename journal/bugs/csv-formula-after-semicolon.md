# csv-formula-after-semicolon: the CSV formula guard missed a formula after `;` or a line break

**Found by:** an independent model-run test of HTTP, TLS and monitoring.

**Symptom:** A reader that splits at semicolons found the cell `=1+1` in the exported `"damaged;=1+1;"`.

**Cause:** Quotes protect a cell only if the reader starts a field at them.

**Fix:** The apostrophe is also added after a semicolon, tab or line break. Cost: it is visible there, as before the `-` of a list in a
cell; `import --formula-escapes remove` undoes it.

**Test:** `RecordOutputTest.CsvCellsHaveNoFormulaForAReaderWithAnotherDelimiter`.
