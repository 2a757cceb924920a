# truncated-pipe: Input that is cut inside a CSV row's last cell silently stored a wrong record (fixed)

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** A pipe that failed stored `125` for `12500`, or a record on 1 January for `2027-01-18`. Repeating the import did not correct
it.

**Cause:** RFC 4180 lets the last row end without a line end, so a cut row is a valid one.

**Fix:** A pipe of 4 KiB or more that ends without a line end stops the import before that row, even with `--skip-invalid`. A killed writer often
leaves exactly one buffer of 4 KiB. Cost: a complete file without a final line end must be imported by its name, or through `| awk 1`.

Refusing shorter pipes too was tried and undone. It refused `printf 'key,value\na,1' | rpstore import -`, which works in 0.5.0, and the inputs of
[import-encodings](import-encodings.md).

The cut cannot always be detected. The bytes of a cut file are also a complete file, with other contents, so any rule that refuses one refuses the
other. Refusing every file without a final line end would refuse what several spreadsheet programs export, and still miss a cut at a line
end. A cut regular file and a cut pipe of less than 4 KiB are therefore stored, but not silently: the summary names the line of a last row without a line end,
and the manual states this limit of the format.

**Test:** `CsvImportTest.PipeThatEndsInsideARowStoresNoPartOfIt`. `SummaryNamesALastRowWithoutALineEnd` covers the rest.
