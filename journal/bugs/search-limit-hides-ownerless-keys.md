# search-limit-hides-ownerless-keys: Keys without an owner raised no alert in a large file

**Found by** a model's review of the callers of the range search, after [recovery-list-is-cut](recovery-list-is-cut.md).

**Symptom.** The group of the last bucket was lost, and listing the buckets before it took over a second. `RpstoreRangeUnavailable` did not fire.

**Cause.** Every check began at the first key, and stopped after 1 s.

**Fix.** A check continues where the previous one stopped, and stays where it has found a range. A longer limit would only have moved the problem.

**Cost.** The alert is 10 s later for each second of listing. `status` still stops after 1 s, with the problem `ownership_unchecked`.

**Test.** `ForcedRecoveryTest.OwnerlessKeysBeyondTheTimeLimitOfOneSearchRaiseTheAlert`.
