# extra-delimiter-shifts-cells: `import` stored a row with an unquoted delimiter in shifted columns

**Found by** a model-run test.

**Symptom.** `R17,TIME,Oslo, Nord,P2,lost,` was stored with the id `Nord`, since its last column was empty.

**Cause.** Any number of empty cells beyond the header's was accepted in any row.

**Fix.** All rows must have as many surplus cells as the first. One with more is an invalid line. One with fewer stops the import and names the first row, which is stored by then.

**Cost.** A file in which only some rows end in a surplus delimiter needs an edit.

**Tests.** `ImportLayoutTest.EmptySurplusCellsMustBeInEveryRow`.
