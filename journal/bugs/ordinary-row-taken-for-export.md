# ordinary-row-taken-for-export: The import rewrote ordinary rows that it took for an export

**Found by** a model-run test of the fix.

**Symptom.** A row `route,time,id,key,value` with an empty `key` was stored as the bare text of `value`. No release had this.

**Cause.** The [fix for exports](streamed-export-nests-late-columns.md) judged by the column names alone.

**Fix.** A row is an export's only if its time has six decimals and a numeric offset. Its `value` is the whole value only beside an empty `key` and further columns, or after 256 of them.

**Tests.** `ImportLayoutTest.OtherColumnNamedValueStaysAMember` and `RowWithAnotherFormOfTimeIsNoExport`.
