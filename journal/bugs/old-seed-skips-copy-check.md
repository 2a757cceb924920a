# old-seed-skips-copy-check: `node remove` released the only retained copy if its seed ran 0.7.0 (fixed)

**Found by** a model-run reading of the check for retained copies, and reproduced on real processes.

**Symptom.** During an upgrade, the new command line printed `removed` for a node that had the only copy of expired records.

**Cause.** The check runs on the node that answers the command, and 0.7.0 has none.

**Fix.** Until `upgrade finalize`, the command line drains first, and compares the output of `copies list` itself. It decides by the cluster version, since each call may reach another node.

**Cost.** During an upgrade, the only copy on any draining node blocks the removal of another one too. The command line of 0.7.0 stays unchecked with its own nodes.

**Test.** `test_seed_of_the_previous_release_removes_no_node_with_the_only_copy`.
