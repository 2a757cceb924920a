# truncated-pipe: input that is cut inside a CSV row's last cell stores a wrong record (partly fixed)

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** A pipe that failed stored `125` for `12500`, or a record on 1 January for `2027-01-18`. Repeating the import did not correct
it.

**Cause:** RFC 4180 lets the last row end without a line end, so a cut row is a valid one.

**Fix:** A pipe that ends without a line end stops the import before that row, even with `--skip-invalid`. Input of up to 4 KiB was at first
exempt, as one atomic write, but a killed writer often leaves exactly one buffer of 4 KiB, and `zcat` of a cut archive leaves any size. Cost: a complete file without a final line end must be
imported by its name, or through `| awk 1`.

No complete fix exists. The bytes of a cut file are also a complete file, with other contents, so any rule that refuses one refuses the
other. Refusing every file without a final line end would refuse what several spreadsheet programs export, and still miss a cut at a line
end. A cut regular file therefore remains.

**Test:** `CsvImportTest.PipeThatEndsInsideARowStoresNoPartOfIt`. `FileThatIsCutInsideARowStoresNoPartOfIt` is the expected failure.
