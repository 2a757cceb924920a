# recovery-messages-assume-finalized: Two steps of a forced recovery misled the operator during an upgrade (fixed)

**Found by** an independent model-run test of the rolling upgrade.

**Symptom.** `node remove --dead` said that leases stop the dead nodes, and omitted an unfinalized cluster from the exceptions. `copies list` omitted two of three copies,
whose nodes had gone back to 0.6.0, and gave no sign of it.

**Cause.** Leases begin when a node learns the cluster version. A node of 0.6.0 answers a survey, but ignores the request for its copies.

**Fix.** The precondition names the upgrade. It does so in every cluster, because the dead nodes may have been cut off before the version was published.
`copies list` names the nodes of 0.6.0.

**Test.** `test_recovery_commands_state_what_an_unfinalized_cluster_lacks`.
