# create-ca-overwrites-certificate: `cert create-ca` overwrote the `ca.crt` of a TLS directory

**Found by:** an independent model-run review of the code, and then reproduced.

**Symptom:** Given a node's TLS directory, it replaced the trusted authority and exited 0.

**Cause:** Only keys were created exclusively.

**Fix:** `cert create-ca` and `cert issue` refuse a directory that has a `ca.crt`, before they write anything.

**Test:** `test_cert_commands_keep_the_trusted_authorities`.
