# boot-clock-stops-service: a TLS node that boots before its clock is set is never restarted

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** With the clock before its certificate's start, or its `--tls-dir` not yet mounted, a node exited with status 2. The systemd
unit does not restart after that status.

**Cause:** `LoadCredentials` reports every failure as `kInvalidArgument`, and the unit is not ordered after `time-sync.target`.

**Fix:** `server` exits with 3 if its TLS files cannot be used, so systemd keeps trying. Another role still gives 2. The unit is ordered
after `time-sync.target`.

**Test:** `test_service_is_restarted_if_its_certificate_is_outside_its_validity`.
