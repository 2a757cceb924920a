# route-check-skips-groups: a writer of several groups checked the members of only some

**Found by:** a model-run reading of the code; a unit test confirmed it.

**Cause:** One timer for all groups chose the request that carries a digest of its route. A group that was always written just after another never got one,
and its client missed [new addresses](writer-misses-new-addresses.md).

**Fix:** A request also has the digest if its group has had none for 5 s.

**Test:** `WriteFlowTest.BusyGroupDoesNotTakeTheRouteChecksOfAnother`.
