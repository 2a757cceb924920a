# repeated-retention-outranks-later: A repeated, unconfirmed retention overrides a later, longer one (open)

**Found by** an independent model-run test of the fixes to retention.

**Symptom.** On five nodes, two replicas of the only bucket are down, and the disks of the two nodes outside its group are full. `7d --accept-data-loss` exits with 4,
and so does its repetition. The third replica stops, the other four nodes restart, and `10d` exits with 0. When the third replica returns, the period becomes 7 days,
and all 100 records are deleted. Two emptied data directories do the same as the full disks.

**Cause.** The restart loses the reservation on the full disks, so the later majority does not have it. Adding the period to the version orders only changes that read the same version:
the repetition has the offset of 14 days, and the later change that of 10.

**No fix has been tried.** Reusing the version for a repeated value would not cover two different periods. Saving the reservation in preallocated space would not cover emptied directories.

**Test.** `SettingChangeTest.RepeatedUnconfirmedPeriodDoesNotOutrankALaterOne` is the expected failure.
