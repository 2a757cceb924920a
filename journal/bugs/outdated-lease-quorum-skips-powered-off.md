# outdated-lease-quorum-skips-powered-off: A forced recovery trusted an outdated lease quorum

**Found by** a model-run test of the fix, before its release.

**Symptom.** C granted the renewal with which A and B dropped a fourth host, and crashed within a second. It later declared them dead without `--powered-off`, and they served for good.

**Cause.** A node used its weaker quorum before any other host had stored it.

**Fix.** Before a round may lower the number of grants, the node publishes that number, and as many counted hosts as a renewal needs save its entry. Unless the dead hosts could renew anyway, one of those is a survivor.

**Limit.** A host that a round adds still reaches the published list only by gossip, about a second later. It matters if that host is then cut off with the dead ones.

**Cost.** Shedding a host can take one more step of a second, and a save of the view on each counted host. It waits while too few of them can save.

**Test.** `AgedClusterTest.SurvivorKnowsThatAPairHasStoppedNeedingALease`.
