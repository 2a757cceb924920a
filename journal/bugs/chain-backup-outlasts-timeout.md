# chain-backup-outlasts-timeout: A run failed only after nine timeouts (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** With two of three nodes down, `backup --incremental --timeout 3s` took 29.6 s to fail.

**Cause:** A run, and the comparison in a point's restore, repeated a failed stream eight times, since neither can resume.

**Fix:** Each is one stream. Without `--timeout`, its timeout is a minute, which outlasts the outages that the repetitions did.

**Test:** `test_run_fails_at_its_first_timeout`.
