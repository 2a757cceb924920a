# k31-unconfirmed-relay: a leader assigned a stopped node as a relay although others had answered

**Found by** `RelaySelectorTest.ClientsLeaveAWorkingRelayOnlyForRunningNodes` on other schedules. It failed on 7 of offsets 700 to 723.

**How it showed.** With half of the nodes stopped but still up in gossip, a client was given a stopped relay, where its next write would stall.

**Cause.** If a client's delegate had not answered a ping, the leader drew another one at random, and gave it to a client without a
relay even if that one was silent too. The test has exactly one such client: its first request precedes any measurement.
An earlier attempt assumed a client that hashes to the leader, and changed nothing.

**Fix.** The leader draws among the delegates that have answered. It assigns an unconfirmed one only while none has.
No cost was seen: the hot-route and relay scenarios pass unchanged.

**Test.** `RelaySelectorTest.DirectClientsGetOnlyRelaysThatHaveAnswered`. The first test now passes on all 24 offsets.
