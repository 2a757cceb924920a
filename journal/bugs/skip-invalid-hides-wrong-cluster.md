# skip-invalid-hides-wrong-cluster: `import --skip-invalid` exited 0 with nothing stored if the cluster id was wrong

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** All 5,000 valid lines were reported as skipped. `restore` counted the same errors as expired records.

**Cause:** Every `invalid_argument` of a write counted as a fault of its line.

**Fix:** Only a conflict and `Status::IsKeyExpired` do; any other error stops the command. An import that skips every record exits 2, which
also covers a wrong `--format` or a missing `--time-zone`.

**Test:** `test_skip_invalid_does_not_skip_a_wrong_cluster`, `test_restore_names_a_wrong_cluster_id` and
`CsvImportTest.SkippingEveryRecordIsAnError`.
