# broadcast-import-no-retry: with `addressing broadcast`, import did not retry an unreachable range

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** An outage of 12 s ended the import after one timeout.

**Cause:** An empty client image was taken to mean that no node had ever answered, and in that mode it is always empty.

**Fix:** A broadcast reply or an image adjustment also counts as an answer.

**Test:** `test_import_with_broadcast_addressing_outlasts_an_outage`.
