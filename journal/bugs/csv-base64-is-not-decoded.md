# csv-base64-is-not-decoded: A CSV column `value_base64` was stored undecoded

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A file with the header `key,value_base64` was imported with exit status 0, and each value was its row as a JSON object. `key_base64` was refused.

**Cause.** Only the reader of JSON Lines knew the two names, although the manual stated them for both formats.

**Fix.** `FindColumns` takes them for an absent `key` or `value`, and `CsvRowMapper` decodes them. Naming such a column in an option keeps its text.

**Test.** `CsvImportTest.Base64ColumnsAreDecoded` and `Base64ColumnIsDecodedAsAnId`.
