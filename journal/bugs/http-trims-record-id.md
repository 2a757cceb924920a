# http-trims-record-id: HTTP trimmed `id` and `id_base64`, and so used another record

**Found by:** an independent model-run test of the clients and the HTTP API.

**Symptom:** A batch of four records with the binary ids 9, 10, 13 and 32 stored one record. `DELETE` of the id `"P1 "` erased `"P1"`.

**Cause:** HTTP built its keys with the importer's function, which trimmed the id as it trims a spreadsheet cell.

**Fix:** The function takes the id as it is, and the importers trim a text id themselves. A base64 id in a JSON line had the same fault.
Cost: a record that 0.5.0 stored from a padded id has the trimmed id, and must be addressed by that.

**Test:** `test_id_is_not_trimmed` and `JsonImportTest.OnlyATextIdIsTrimmed`.
