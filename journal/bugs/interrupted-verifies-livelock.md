# interrupted-verifies-livelock: interrupted `verify` runs continue on the servers and livelock later ones

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** After seven interrupted runs, `verify` timed out on a healthy cluster, and the nodes stayed busy without a client.

**Cause:** A command is not cancelled when its caller disconnects. A replica keeps four hashers and evicts the oldest even if it is
unfinished, and the run that lost it starts another.

**Fix:** `verify` and `repair` end when their caller's connection closes. A run that has lost its hash waits for a random time, with a limit that
doubles, so concurrent runs take turns. Making a fifth hash wait instead would put a new run behind the abandoned ones.

**Test:** `SharedResourceTest.VerifySucceedsAfterEarlierRunsWereInterrupted`.
