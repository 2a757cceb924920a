# chain-hides-previous-release-backup: `restore` ignored a newer plain backup in a chain's directory (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** 0.6.0 wrote a complete backup beside a chain. `restore` took the older point, and `list-backups` did not show it.

**Cause:** Nothing at a chain's root stopped 0.6.0, and the root was read only without runs.

**Fix:** [A guard file](previous-release-restores-first-point.md) stops it. If a root already has parts that no manifest names, `list-backups` and `restore` say how to use them, and `restore` refuses a point that is older, unless `--as-of` selects it.

**Test:** `test_newer_plain_backup_beside_a_chain_is_not_ignored`.
