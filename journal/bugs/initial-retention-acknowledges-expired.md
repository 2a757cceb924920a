# initial-retention-acknowledges-expired: After `init --retention`, an expired key was acknowledged and then vanished (fixed)

**Found by** a model-run trial of bugs that were reported against other stores.

**Cause.** `init` returned once the first bucket existed. A leader logged a cutoff only for a group with buckets, at its next tick.

**Fix.** The first group logs the setting and its cutoff before it creates the bucket. It uses the ordinary path with two members' clocks. To derive the cutoff from the time of
`init` would have saved a retry, but one wrong clock would then decide it.

**Test.** `InitialRetentionTest.ExpiredKeyIsRefusedFromTheStart`.
