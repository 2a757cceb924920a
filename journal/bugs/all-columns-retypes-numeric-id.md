# all-columns-retypes-numeric-id: `--columns all` turned a numeric `id` or `route` member into a string (fixed)

**Found by** a model-run test.

**Symptom.** `{"id":42}` was exported as `"id":"42"`, and an import of the export stored the string.

**Cause.** A member was omitted if it had the text of the key's part, whatever its type.

**Fix.** Only a string repeats the key. Another member gets its column, such as `value.id`, which an import restores.

**Cost.** Such records have one more column.

**Test.** `test_export_of_all_columns_keeps_the_type_of_a_numeric_id`.
