# repair-discards-staged-copy: `repair` deleted the last records of a lost range with an incomplete staged copy

**Found by** reading the manual and the code of 0.7.0, in a model-run review.

**Cause.** Only a release retained a copy, and `salvage` exported only complete ranges.

**Fix.** An abort that does not come from the handoff's driver, so one from `repair` or from a recovered source, first retains a `superseded` copy. `salvage` writes the records of incomplete handoffs to the separate backup `staged`.
They are kept apart because the copy neither owned nor knew those ranges: as `UNREADABLE` ranges, the damage runbook would erase them once the handoff has finished.

**Test.** `DiscardedRangeTest.RepairRetainsTheRecordsThatALostSourceHasStaged`.
