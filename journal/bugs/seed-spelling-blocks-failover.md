# seed-spelling-blocks-failover: A client with correct seeds failed while one was down, if it spelled them differently

**Found by** an independent model-run test of the fix for `k10-foreign-seed`. No release had it.

**Symptom.** The nodes advertised names, and a client had two of their IP addresses, of which one was down. It failed after 5 s. So did
`--seeds "a, b, c"` in a healthy cluster.

**Cause.** The confirmation of a single vote resolved the seeds, but not the node's list. The command line kept the spaces.

**Fix.** Both sides are resolved, the nodes that are down first. The command line trims its seeds, and the error names the other seeds' failure.

**Test.** `test_one_seed_suffices_under_another_spelling`.
