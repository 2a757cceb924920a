# idle-gateway-never-binds: An idle gateway stayed ready and failed every request once two of three seeds had stopped

**Found by** a model-run test.

**Symptom.** `/readyz` was 200, and each request 503, since two seeds must agree on the cluster.

**Cause.** The client of the requests voted only at its first request; the probe had another.

**Fix.** That of [gateway-stops-with-its-seeds](gateway-stops-with-its-seeds.md): there is one client.

**Tests.** `test_idle_gateway_outlasts_its_only_seed`.
