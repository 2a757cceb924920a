# export-nests-plain-values: A value that is no JSON object becomes a member if its export is imported (no fix)

**Found by** a model-run reading of [an earlier fix](ordinary-row-taken-for-export.md).

**Symptom.** `scan --columns all` writes the value `text` into the column `value`. An import of that file stores `{"route":…,"time":…,"id":…,"value":"text"}`. Nothing is lost, and the next export has the column `value.value`.

**Why the import cannot fix it.** A user's file with a column `value` and the times of Python's `isoformat()` has the same bytes, and its rows must stay objects. An import that took such rows for an export
[was tried](ordinary-row-taken-for-export.md), and stored users' rows without their other members. Refusing them would refuse files that 0.7.0 imports correctly.
A marker column in the export would tell them apart, but changes the columns of every interface for those who read them.

**Remedy.** `--value-column value` restores a file of such values. An export without `--columns` restores any mix exactly.

**Test.** `ImportLayoutTest.OtherColumnNamedValueStaysAMember` has the ambiguous row.
