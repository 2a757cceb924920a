# interrupted-verifies-livelock: interrupted `verify` runs continue on the servers and livelock later ones

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** After seven interrupted runs, `verify` timed out on a healthy cluster, and the nodes stayed busy without a client.

**Cause:** A command is not cancelled when its caller disconnects. A replica keeps four hashers and evicts the oldest even if it is
unfinished, and the run that lost it starts another.

**Open.** Intended fix: end a command when its connection closes, and make a fifth hash wait instead of evicting an unfinished one.

**Test:** `SharedResourceTest.VerifySucceedsAfterEarlierRunsWereInterrupted` is the expected failure.
