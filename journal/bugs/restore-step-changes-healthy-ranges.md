# restore-step-changes-healthy-ranges: the last step of the forced recovery's runbook changed healthy ranges

**Found by:** an independent model-run test of forced recovery.

**Symptom:** The runbook said to restore the lost ranges. `restore` takes no range, so it brought back erased keys everywhere, and with `--overwrite` reverted newer values.

**Fix:** The step restores into a temporary cluster, and copies each listed range with `scan` and `import --skip-invalid`.
The first version lacked that option, so the import stopped at the first record that `retention` had expired.

**Cost:** The operator needs three more server processes and space for the whole backup.

**Test:** `test_one_range_is_restored_through_a_second_cluster`.
