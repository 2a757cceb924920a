# large-value-deposes-leader: On links of 30 Mbit/s, a put of 1 MiB deposed every leader

**Found by** an independent model-run test of 0.7.0.

**Symptom.** 13 of 15 puts ended as `outcome_unknown`, with about 100 elections.

**Cause.** Only a complete message counted as contact, and heartbeats wait behind the entry on the same connection.

**Fix.** While a heartbeat is overdue and bytes of a large frame keep arriving from the leader's node, a follower replies and starts no election. A leader without a quorum likewise stays while such bytes arrive from a member. Both end one election timeout after the last bytes, and after 5 s at most, since the bytes may belong to another group.

**Cost.** A replica whose peer is overdue visits the connections of its node at each tick.

**Test.** `SlowLinkTest.ArrivingTransferPostponesAnElectionForABoundedTime`.
