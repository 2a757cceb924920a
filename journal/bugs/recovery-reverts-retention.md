# recovery-reverts-retention: A forced recovery brought back an earlier retention, which erased the recovered records

**Found by** an independent model-run test of the recovery runbook.

**Symptom.** One of three nodes was down while `retention` went from 40 s to `none`. The other two were lost. The survivor's 100 records were recovered, and then expired.

**Cause.** Only the lost nodes had the later period, and the recovered group resumed expiry under the one that it knew.

**Fix.** A period that was set successfully is in every range's log, so one available range proves that it is known. If there is none, a forced recovery or a `repair` first changes a finite period to `none`.
The command says so, and `status` reports `retention_suspended` until the operator sets a period, which is then checked like any shorter one.

The first version of the fix lost to a period that a survivor on a full disk had logged but not saved, as an independent test showed. The change to `none` now adds 2^48 to the version,
and is published even if the saved period is `none`. In that case nothing is reported, since a period in a log that is not applied yet is unknown.
If its node is cut off at that moment and returns later, it can override a later period, which erases nothing.
The nomination does not carry that change, which reaches the survivor by gossip. Five runs with a seed other than the survivor lost nothing; delayed gossip was not tried.

| Rejected | Objection |
|---|---|
| A warning | The records expire while the operator reads it |
| Suspend expiry in the recovered group | It must hand off its ranges, and their targets would apply the outdated period |
| Act only if most hosts are lost | New nodes may have joined since, and the count cannot tell them from those that knew the period |

**Cost.** After a forced recovery in which no range was available, nothing expires until the period is set again, even if the survivor was current. Other settings can still revert, which erases nothing.

**Test.** `StaleSurvivorRetentionTest`.
