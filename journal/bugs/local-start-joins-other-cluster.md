# local-start-joins-other-cluster: a failed `local start` joined the cluster that held its ports

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** The other cluster listed foreign nodes as down for good, and the new directory never started.

**Cause:** Nodes on free ports joined through the seed ports before the start was abandoned.

**Fix:** No node starts unless each seed port is free or belongs to this directory's running node. Starting the seeds first is not enough if
only some of their ports are taken.

**Test:** `test_used_seed_port_starts_no_node`.
