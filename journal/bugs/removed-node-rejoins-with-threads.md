# removed-node-rejoins-with-threads: a removed node took replicas again after a restart with more threads

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** The new event loops were voters within 10 s.

**Cause:** A mode belonged to the id of a loop, and a new loop had none.

**Fix:** A loop has the mode of its host's first loop. The probe reply that gives it the cluster id also carries that mode. `dead` is a fact about one id, so it is inherited as `removed`.

**Test:** `NodeCommandsTest.NewEventLoopInheritsTheModeOfItsHost`.
