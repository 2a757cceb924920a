# sighup-ends-node: SIGHUP ended a node, and systemd would not restart it

**Found by** a model-run test of 0.6.0.

**Symptom.** The signal of a hook for log rotation or certificate renewal ended the process without a handover. `Restart=on-failure` counts that as a clean exit.

**Cause.** Only SIGTERM and SIGINT were handled.

**Fix.** A node ignores SIGHUP. It has no log file to reopen, and notices new certificates by itself.

**Test.** `test_sighup_does_not_end_a_node`.
