# default-id-merges-rows: An import merged different rows, and counted each as a record (fixed)

**Symptom:** With `--value-column` and no `--id-column`, 100 parcels with one route, time and event became one record. The command printed
"Imported 100 records".

**Cause:** The default id hashed only the stored value. The cluster acknowledges a repeated insert like a new one, and the summary counted acknowledgments.

**Fix:** The id also covers the cells that are in neither the key nor the value. A row without such cells keeps its earlier key. The import remembers a
hash of each stored key, and reports repeats separately, also with `--id-column` and `--overwrite`.

| Option | Result |
|---|---|
| Require `--id-column` | Refuses files that have no id, and still miscounts |
| Hash the row's text | Built first. 19 of 73 variants of one file got other keys, 6 of them for only the spelling of the header or the time, or the order of the columns |
| **Hash the unstored cells, ordered by normalized name** | Chosen. Those 6 keep their keys |
| Let the leader say whether an insert was new | Cannot tell a repeated row from a repeated import |

Counting needs memory for each key, so it ends at 7 million keys (75 MB). A larger import reports rows, and no number of records.

**Cost:** With the reader of [piped-import-withholds-rows](piped-import-withholds-rows.md), 500,000 piped CSV rows took 1.98, 1.91 and 2.27 CPU-seconds
in the command, against 1.74, 1.75 and 1.93 in 0.6.0 (alternating, on a busy machine).

The variants showed no other misread. A JSON line that repeats a mapped member, which none of them has, used its last value; it is now invalid, as in CSV.

**Tests:** `DefaultIdTest`, `ImportSummaryTest`, `JsonImportTest.RepeatedMemberIsRefusedIfOnlyOneWouldBeUsed`, and `tests/cluster/test_import_summary.py`.
