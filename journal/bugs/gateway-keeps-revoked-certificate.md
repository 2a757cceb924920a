# gateway-keeps-revoked-certificate: A gateway accepted a revoked certificate while one seed was cut off

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 35 s after `cert revoke`, 2 to 7 of 16 gateways still stored its puts through the healthy majority.

**Cause.** The probe had a client of its own, which always asked the same seed, and took its list for current.

**Fix.** A gateway has one client. After each probe it also asks four further contacts in turn, without waiting for them, and merges their lists, which only grow. So it knows what any node that it reaches knows.

Accepting a list only from a node that hears a majority was rejected. A gateway would then answer 503 to `/v1/status` in exactly the outage that the dashboard must show, and nodes of 0.7.0 cannot say it.
A gateway that reaches only a cut-off side therefore still accepts the certificate, as those nodes do.

**Cost.** Four more pings a second for each gateway with TLS.

**Tests.** `test_gateway_learns_a_revocation_that_its_seed_has_missed`.
