# concurrent-salvage-omits-replicas: a second `salvage` took the first for a running node

**Found by** a model-run test.

**Symptom.** It wrote only the retained copies, and exited with 0.

**Fix.** The command locks the directory shared, which still keeps a node from starting.

**Test.** `test_concurrent_command_is_no_running_node`.
