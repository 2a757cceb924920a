# damage-runbook-erases-backed-up-records: a scheduled backup during the damage runbook hid the erased records

**Found by** a model-run test.

**Symptom.** An increment recorded the runbook's `erase-range`. The last step then restored 0 of 1,021 records from the chain, and exited with 0.

**Fix.** `restore` refuses the options of an unreadable range for a chain unless `--as-of` is given. The runbook stops scheduled backups, and notes the time for it.

**Rejected.** Logging that erasure as a loss. It needs a new mutation and a cluster version, and the runbook must work during an upgrade too.

**Test.** `test_chain_needs_a_point_from_before_the_erasure`.
