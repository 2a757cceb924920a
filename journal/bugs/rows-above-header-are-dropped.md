# rows-above-header-are-dropped: `import` discarded valid rows above the header

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A file that had gone through `sort` has its header last. `import` stored 0 of its 40 rows, and exited with 0.

**Cause.** The search for the header discarded each earlier line unread, as a title.

**Fix.** The lines are kept until the header is known (`src/transfer/csv_header.cc`). The import stops, even with `--skip-invalid`, if one fills the key's columns and at least two in all,
or if two have three cells each under any delimiter, as a table with other columns does. A valid time is not required: the rows of a file without `--time-zone` have none.

Storing those rows was rejected, since they may belong to another header. A line with one filled cell is still a title, because spreadsheets save titles so; the import reports that it skipped text.

**Cost.** A note that a spreadsheet has padded, such as `Depot:,Oslo,,`, now stops an import with `--key-column`.

**Tests.** `ImportLayoutTest.RowAboveTheHeaderStopsTheImport` and `TitlesAboveTheHeaderAreSkipped`. `CsvImportTest.ReportsCoverTitlesAndAllLinesOfAnInvalidRow` had the row `a,1` as its title, and now has a real one.
