# total-outage-no-critical-alert: No critical alert fired while all nodes were down

**Found by** a model-run test of 0.6.0 with Prometheus.

**Symptom.** `RpstoreRangeUnavailable` fired with two of three nodes down, and resolved when the third failed.

**Cause.** Every critical rule needed a series from a node, and an aggregate of no series is empty.

**Fix.** `RpstoreClusterDown` fires when no target of the job is up, or the job has none. It is a rule of its own, because its remedy differs: `rpstore status` cannot answer then.

**Test.** `test_critical_alert_fires_while_no_node_is_scraped`.
