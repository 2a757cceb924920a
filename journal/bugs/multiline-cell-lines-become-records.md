# multiline-cell-lines-become-records: `--skip-invalid` stored the lines of a valid quoted cell as records

**Found by** a model-run test.

**Symptom.** A note that quoted an earlier scan was refused even with `--multiline-cells`. With `--skip-invalid`, the quoted scan was stored as a record.

**Cause.** Two lines with a valid time counted as proof that the quotes were stray.

**Fix.** They make the cell ambiguous, which stops the import as the manual says. `--multiline-cells` accepts it.

**Cost.** A file with two stray quotes that form a valid cell needs an edit.

**Tests.** `ImportLayoutTest.ClosedCellWithRowsIsAmbiguous` has the case that `StrayQuoteInvalidatesOnlyItsOwnLine` expected to be skipped. `EveryLineIsStoredOrReported` no longer draws a closing quote for an open cell; `EveryLineBeforeAnAmbiguousCellIsStoredOrReported` does.
