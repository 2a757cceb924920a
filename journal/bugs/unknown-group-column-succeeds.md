# unknown-group-column-succeeds: `scan` reported no unknown column in `--group-by` or in a condition (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** With the header `Depot`, `--group-by depot` printed one group without a name, and `--where depot=Oslo --count` printed 0, both without a message.

**Cause.** Only `--columns` was checked.

**Fix.** A group column that no record has is an error, as in `--columns`. If a filtered scan has no match, the command reads the first 100 records of its range, and names each condition's column that they lack.

**Cost.** One small scan after a filter without matches.

**Test.** `test_command_line_refuses_an_invalid_query`, `test_condition_on_an_absent_column_is_reported`.
