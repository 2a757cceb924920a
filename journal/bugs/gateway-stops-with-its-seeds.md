# gateway-stops-with-its-seeds: A gateway refused every request once its seeds had stopped

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `/readyz` was 503 after 5 s, and with TLS all of `/v1/` after 10 s, although the cluster was healthy.

**Cause.** The probe's own client sent only pings, and so never learned another node.

**Fix.** The probe uses the client of the requests, and each reply names three running nodes, which become contacts. So an idle gateway follows the cluster too.

**Tests.** `test_idle_gateway_outlasts_its_only_seed`.
