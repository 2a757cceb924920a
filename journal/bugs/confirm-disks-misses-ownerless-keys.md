# confirm-disks-misses-ownerless-keys: `node confirm-disks` exited with 0 while whole groups were off

**Found by** an independent model-run test of 0.7.0.

**Symptom.** Six groups had no running replica, and the command reported none waiting.

**Cause.** It failed only for a proven gap. Any open handoff makes the coverage undetermined, and one to an absent group stays open.

**Fix.** Unless a round has proved that it knows every group, the command lists the buckets, and succeeds only if the available groups own every key. It tries four times, since an election can make one listing fail.

**Test.** `OpenHandoffConfirmDisksTest`.
