# status-lists-moved-ranges-as-unavailable: `status` listed available ranges as unavailable

**Found by** a model-run test.

**Symptom.** Two members of a group were down, and the third had missed its handoffs. `status` listed the moved ranges, up to the whole key space.

**Cause.** The search reported every bucket that an unavailable group's replica listed.

**Fix.** `status` leaves out what an available group owns. The list of a forced recovery keeps those ranges, since it must not miss one.

**Test.** `MovedRangeTest`.
