# aws-ca-bundle-keeps-system-trust: `AWS_CA_BUNDLE` did not end the trust in the system's authorities (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** A backup uploaded its records to a server whose authority was only in `/etc/ssl/certs`.

**Cause:** Debian's libcurl also has a default directory of authorities, which `CURLOPT_CAINFO` does not replace.

**Fix:** A bundle clears `CURLOPT_CAPATH`.

**Test:** `test_https_needs_a_trusted_certificate`.
