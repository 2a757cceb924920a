# repeated-retention-outranks-stalled-longer: A paused change overrode a longer period that had succeeded

**Found by** an independent model-run test of the retention fixes.

**Symptom.** `50d` paused, `30d` completed, and a second `30d` paused after its check. `50d` then succeeded. The last command resumed, and deleted 100 records without the flag.

**Cause.** The period orders only the changes that read the same version. No command looked for a concurrent one after its check.

**Fix.** After its reservation, a change without the flag is refused if it would override a longer period that was published since its read. After its publication, a change
ends as `outcome_unknown` if it finds a higher reservation. Both steps ask a majority, so one of the two commands sees the other.

**Cost.** Of two concurrent commands, one may have to be repeated.

**Test.** `OverlappingRetentionChangeTest`.
