# columns-id-is-blank: `--columns id,name` exported an empty `id` column

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** After `import --key-column id`, the export with the file's own column names had no ids and times, and exited with 0.

**Cause.** `route`, `time` and `id` came only from a key of the form ROUTE/TIME/ID. Fields with those names were available only as `value.id` and the like.

**Fix.** For a key without parts, a selected column shows the field with its name. If no record has the part or the field, that is an error, as for any other name.
The first fix lacked that error, so `id,value` still gave an empty column; a second independent model-run test found that.

**Test.** `SelectedKeyPartOfAPlainKeyShowsTheMemberWithItsName`, `test_key_part_that_no_record_has_is_an_error`.
