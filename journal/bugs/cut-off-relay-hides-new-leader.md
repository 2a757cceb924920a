# cut-off-relay-hides-new-leader: Some writes of a hot route took seconds after the leader's zone had lost power

**Found by** `HotRouteTest.ZoneOfTheLeaderLosesPower`, when an unrelated change moved its schedule. It failed on 5 schedules of 24.

**Symptom.** Three seconds after the election, single inserts still took up to 3.1 s.

**Cause.** A client with the old route asked its relay for the dead leader. The relay answered only that it was cut off, although gossip had told it the
successor. The client then left that working relay, often for a dead one, and finally wrote to the dead leader itself.

**Fix.** If the relay knows another leader, its refusal carries that route and does not claim to be cut off.

**Tests.** `RelayFormerLeaderTest.RefusalHasTheRouteFromGossip` fails without the fix. The test above passed on all 24 schedules.
