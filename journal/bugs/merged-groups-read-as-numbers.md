# merged-groups-read-as-numbers: Groups of a mixed column were repeated and out of order (fixed)

**Found by:** an independent model-run check of grouped scans.

**Symptom:** The members `1`, `"1"`, `1.0`, `10` and `2` gave Python and C++ a numeric column with the rows 1.0, 1.0, 10.0 and 2.0.

**Cause:** A column with a string is grouped and ordered as text. `"1"` was merged into the group of `1`, which kept the number. With no string left, the typed result took the column for numbers.

**Fix:** A merged group keeps the string, in each column. Keeping one of the two groups whole would not do: each can have the only string of another column.

The first fix stored the merged cells in a local variable of `Finish`, whose tables point into them. Its small test passed, and the same independent check found the use after free within minutes.

**Tests:** `GroupCounterTest.ColumnStaysTextIfEachStringHasAnEqualNumber`, `test_column_stays_text_if_its_strings_are_grouped_with_equal_numbers`.
