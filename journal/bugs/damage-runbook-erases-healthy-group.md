# damage-runbook-erases-healthy-group: the damage runbook erased the records of undamaged groups

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A stopped, damaged replica printed `UNREADABLE` ranges that its group had handed off. The runbook erased about 1,130 of 1,350 sampled records of healthy groups.

**Cause.** The runbook erased the ranges of every copy, and the printed options named no group.

**Fix.** The options have `--group`, with which `erase-range` erases only what that group owns now, and fails if a key has no owner that answers within 15 s. The first version did not wait, and failed twice in tests: replicas that have just found their damage close for 3 s. The runbook also uses only the newest copy's ranges: one healed replica repairs the others.
`restore` checks `--group` against the backup, but is not limited by it, since the erased range may move before it is restored.

**Test.** `test_ranges_of_an_outdated_copy_erase_nothing_in_other_groups` runs the manual's commands with the outdated copy's lines.
