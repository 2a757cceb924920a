# revoke-foreign-certificate: `cert revoke` confirmed a certificate of another authority (fixed)

**Found by** an independent model-run test of revocation.

**Symptom.** Given a staging authority's file of the same name, the command printed `Revoked`, and `list-revoked` showed that name. The holder's real certificate kept working.

**Cause.** The command read only the id, name and role from the file.

**Fix.** It verifies the issuer against the caller's `ca.crt`, and ignores the validity period. If the nodes trust an authority that the caller does not, the error says to append it.

**Test.** `test_certificate_of_another_authority_is_refused` in `tests/cluster/test_revocation.py`.

## Also tested

| Case | Result |
|---|---|
| 300 writers of one certificate on a hot route, partly relayed | No record was stored after the command returned. Another certificate's 300 writers had no error |
| The errors of those revoked writers, all in one process on a busy host | Only 2% to 51% were `permission_denied`, and the others `outcome_unknown`, `unavailable` or `overloaded`. With one writer it was over 99.9%. Their repeated full handshakes are the likely cause |
| A revoked client that keeps writing | Each node that it contacts logs one or two errors a second, with the address but not the certificate's name |
| Revocations in a row, 12 at a time | Two nodes together spent 18 ms of CPU on each of the first 2,000, and 41 ms on each of the next 2,000. Each one rewrites the saved view |
| A new or returning node, with 2,500 revocations | It refused them 0.5 s after its start |
