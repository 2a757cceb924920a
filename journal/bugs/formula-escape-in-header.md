# formula-escape-in-header: Import kept the `'` that an export puts before a column name

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An exported `@timestamp` column was stored as `'@timestamp`, and `--time-column @timestamp` did not find it.

**Cause.** The check for escaped formulas covered the rows but not the header, and columns were looked up by their escaped names.

**Fix.** A header whose names are stored gets the same check as a row. The look-up of a column ignores the escape.

**Test.** `EscapedFormulaInTheHeaderIsResolvedAsInACell`.
