# intermediate-authority-refused: A dedicated intermediate authority could not be trusted alone (fixed)

**Found by** a model-run trial of bugs that were reported against other stores.

**Symptom.** With only an intermediate authority in `ca.crt`, a node did not start. With its root added, the node accepted an `OU=admin` certificate of any sibling authority.

**Cause.** OpenSSL ends a chain only at a self-signed certificate, unless `X509_V_FLAG_PARTIAL_CHAIN` is set.

**Fix.** The trust store has that flag. A root that is still in `ca.crt` stays trusted, since it may also issue certificates itself; the changelog says to remove it.

**Test.** `test_intermediate_authority_is_trusted_without_its_siblings`.
