# comma-in-column-name: A column whose name has a comma could not be selected or grouped (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `--group-by '"Weight, kg"'` printed one group with two empty columns.

**Cause.** Lists of columns were split at every comma.

**Fix.** They have the quoting of conditions (src/query/operand.cc).

**Test.** `test_selection_has_one_meaning`.
