# streamed-export-nests-late-columns: Members after the first 64 MiB of an export matched no condition after its import

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 100 of 80,000 records had `damage`. After `--columns all` and an import, `damage=wet` matched none.

**Cause.** The columns were fixed when the output began. A later record went whole into the column `value`, which the import stored as one more member.

**Fix.** JSON Lines has no header, so its columns are no longer fixed. The import recognizes such a CSV row (`src/transfer/exported_row.cc`), and stores the cell as the value if [only an export](ordinary-row-taken-for-export.md) looks so.

One case stays nested, since a user's row looks the same: a record with a member beyond the 256th in JSON Lines.

**Cost.** Repeating an import of such a file that 0.7.0 made reports conflicts.

**Tests.** `test_member_after_the_withheld_part_keeps_its_name`, `ImportLayoutTest.ExportedColumnsBecomeTheirMembers` and `OtherColumnNamedValueStaysAMember`.
