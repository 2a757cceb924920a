# second-header-swaps-columns: A second header with one renamed column was read as a row

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Below `parcel,time,route,status`, the rows of a concatenated file were stored under the first header's order of columns, with exit status 0.

**Cause.** Only an exact permutation of the first header counted as a header.

**Fix.** A row is a header if it has the names of the key's columns, or at least two and half of all names, in any order and with any delimiter. It stops the import.
A row whose key has a digit [needs more](header-heuristics-misjudge-rows.md). `--single-header` makes every row data.

**Cost.** A row such as `a,key` below `key,value` needs the new option. Without a time column, every cell is now compared with the names.

**Tests.** `ImportLayoutTest.DifferentHeaderStopsTheImport` and `ColumnNameCanBeData`.
