# expired-authority-issues: `cert issue` succeeded with an expired authority

**Found by** a model-run reading of the code, and then reproduced.

**Symptom.** The command reported a certificate for 730 days, which no peer accepted.

**Cause.** It did not read the authority's validity.

**Fix.** An expired authority is `invalid_argument`, and no file is written. One that expires before the certificate is reported on standard error.

**Test.** `tests/cluster/test_certificate_commands.py`.
