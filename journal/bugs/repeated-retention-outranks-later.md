# repeated-retention-outranks-later: A repeated, unconfirmed retention overrode a later, longer one

**Found by** an independent model-run test of the fixes to retention.

**Symptom.** On five nodes, two replicas of the only bucket were down, and the disks of the two nodes outside its group were full. `7d --accept-data-loss` exited with 4,
and so did its repetition. The third replica stopped, the other four nodes restarted, and `10d` exited with 0. When the third replica returned, the period became 7 days,
and all 100 records were deleted. Two emptied data directories did the same as the full disks.

**Cause.** The order of changes relied on a reservation that a majority can lose. Adding the period to the version orders only changes that read the same version:
the repetition had the offset of 14 days, and the later change that of 10.

**Fix.** The order of a successful change now relies on the ranges' logs. Once every range has logged its version, the command adds 2^35 to it, and reserves, publishes and confirms it again.
It does that twice. Let L be the highest version that every range had logged before. No earlier command can have taken more than one step from L, and this one starts at L or above.
So it outranks every earlier change, of any period, wherever that is stored. One step would not do, since an earlier command's step may be unconfirmed, and further changes build on it.

The rule against overriding a period that the command's node did not know on arrival now covers shorter ones too, so an interrupted longer period is dropped as well.

| Rejected | Objection |
|---|---|
| Reuse the version for a repeated value | Two different periods still add up |
| Require the reservation on a majority of disks, or preallocate its space | Emptied or restored directories lose it |
| Take the version from the clocks | With two answers, one wrong clock decides |
| Take the steps only if some host is silent | A replaced disk may return, and the rare path would be the untested one |

**Cost.** A change takes three log entries per group instead of one, and aborts undecided handoffs three times. Leaders therefore log a new setting 50 ms after it arrives, not at their next tick.
A longer period is refused once if its node has missed the previous change. Of two concurrent commands with the same period, one may exit with 4.

**Limits.** A step exceeds the offsets of 31,000 consecutive unconfirmed changes. The command refuses a version above 2^63, after 134 million successful changes.
The first step was 2^43, which a review found that configuration management on 600 machines could exhaust in weeks. The period's offset is now logarithmic, so a smaller step suffices.

A forced recovery can still [lose the successful change itself](recovery-reverts-retention.md).

**Tests.** `LostReservationTest`, whose last case fails with one step. `RetentionChangeTest.LongerPeriodWhoseCallerHasDisconnectedUnnoticedIsDropped` and `ChangeBelowALoggedOneWithTheSamePeriodIsNotAcknowledged`.
