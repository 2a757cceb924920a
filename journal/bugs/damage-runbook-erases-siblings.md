# damage-runbook-erases-siblings: The runbook for damage beyond the parity erased intact records (fixed)

**Found by:** an independent model-run test of the runbook on real processes, before the release of 0.7.0.

**Symptom:** The runbook erased each `UNREADABLE` range by its bounds, and restored it from the damaged group's salvaged copies. In a spread range, the erasure also removed the records of the
siblings, which no copy had. On six nodes, one such range of one block lost 529 acknowledged records. There were four more faults:

- Each printed upper bound ended with `\x00`, and any byte outside ASCII was escaped too. No argument can hold a null byte, and `erase-range` had no base64 options.
- `salvage` without `--group` also lists the damage of other groups, whose other replicas the operator had not salvaged.
- If no single copy could read all of a range, the runbook went on to a backup, although the copies together might have every record.
- `erase-range` failed if each replica had a missing or short file, since none of them opens.

**Fix:** `salvage` prints the options that select each range, with a `--slot-mask` if it is spread, and both `erase-range` and `restore` accept them. The runbook names the group, and restores from every live copy. It first has a short file extended.
With 170 damaged ranges of a spread route, all 1,079,804 records were there afterwards.

**Rejected:** Salvaging the siblings too. Stopping the writers lets the balancer gather the range, so a sibling's bucket can move between the salvages of two nodes and be in no copy.

**Tests:** `test_runbook_recovers_every_record_that_some_replica_can_read` and `test_slot_mask_limits_an_erasure_and_a_restore`.
