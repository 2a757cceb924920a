# range-erasure-ignores-owner-check: A range erasure through an outdated survivor waits for the unavailable group (open)

**Found by** a model-run test of the fix of `outdated-survivor-blocks-moved-ranges`.

**Symptom.** Ranges had moved from a group that then lost its quorum. With its outdated survivor as the seed, 4 to 12 of 96 erasures of available ranges failed, and most others took 2.3 to 4.7 s.

**Cause.** By reading: the client finds the new owner, but an erasure's part keeps its fixed owner (`WritePart::FindFirstOwner`), and returns to the same queue.

**Fix.** None was tried. Ending the part as misdirected would make the operation locate the range again.

**Tests.** `MovedRangeWriteTest.OutdatedSurvivorDelaysARangeErasureOnlyBriefly` is the expected failure.
