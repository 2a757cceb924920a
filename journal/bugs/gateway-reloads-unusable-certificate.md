# gateway-reloads-unusable-certificate: A gateway loaded a renewal that cannot serve HTTPS

**Found by** an independent model-run test of 0.7.0.

**Symptom.** After a renewal without `--gateway`, every new caller failed.

**Cause.** Only the start checked for `serverAuth`.

**Fix.** Any process ignores files whose certificate lacks a purpose that the current one has.

**Tests.** `test_gateway_ignores_a_renewal_that_cannot_serve`.
