# import-encodings: import dropped a last letter, and stopped at a repeated byte order mark or an undecodable line

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** `Ha Noi` at the end of a windows-1258 file was stored as `Ha No`. The quoted header of a second, concatenated file was invalid.
`--skip-invalid` did not skip a line that was not UTF-8 or exceeded 8 MiB.

**Cause:** The converter was never flushed. The mark was removed on line 1 only. The reader's errors were final.

**Fix:** The converter is flushed, and the mark is removed at the start of any row. The reader replaces an undecodable code unit by a byte
that UTF-8 lacks, so the parser keeps the quoting of the row and refuses all of it. Skipping one byte instead of one code unit would lose
every later line end of a UTF-16 file.

Concatenated files had a further silent fault: a header with the columns in another order was stored as a record, and the rows below it were
misread. It now stops the import.

**Test:** `CsvImportTest.LastLetterIsNotHeldBackByTheConverter`, `ConcatenatedFilesMayEachHaveAByteOrderMark`,
`SkipInvalidSkipsUndecodableAndOverlongRows`, `DecodingResumesAtTheNextCodeUnit` and `DifferentHeaderIsNoRecord`.
