# paused-loop-escapes-node-commands: node commands acted on only some event loops of a process

**Found by:** an independent model-run test of losses suspected in a design review.

**Symptom:** With one loop paused, `node remove` returned while that loop was a voter, and `remove --dead` accepted the running process.

**Cause:** To choose between the old and the new node at one address, a name selected either the loops that answered or those that did not.

**Fix:** The choice is made between hosts. A host is up if any loop answered, and a name selects all its loops.

**Test:** `NodeCommandsTest.PausedEventLoopBelongsToItsRunningHost`.
