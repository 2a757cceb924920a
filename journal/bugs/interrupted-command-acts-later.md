# interrupted-command-acts-later: A killed command can take effect until its timeout, after a later one (narrowed)

**Found by** model-run tests of earlier releases, and reproduced in the simulator.

**Symptom.** The node that ran a drain was paused, and its caller lost power. `--cancel` succeeded on another node. The first then resumed, and drained the node. Writes, `config set retention` and `node remove --dead` could do the same.

**Cause.** A node [drops a command](interrupted-retention-overrides-later.md) once it sees the disconnection or the deadline. Until then, a caller that has died looks like one that waits. This entry used to conclude that the command must then succeed.
It need not: it can fail as `unavailable`, and only a caller that is alive repeats it.

**Fix.**

- A command that has changed nothing yet fails if its node was paused for 3 s since it arrived. That covers every operator command, also one that waited in the kernel.
- A mode takes its version from the command's arrival, not from its publication, so it yields to a later change that the node has missed.
- A command first reads the modes from all nodes, and overrides only one that was set before it arrived. Each node answers with the age of its own, so this compares no clocks, and a cancellation still succeeds at once after a drain that its seed has missed.

**Cost.** A change of a mode takes one more round of calls. After a pause of its node, `config set` exits with 3, and must be repeated. `node drain` and `node remove` repeat by themselves.

**What remains.**

| Case | Why |
|---|---|
| A removal, or a drain under a clock that is ahead, whose node is paused for less than 3 s after its last read | Some read must precede the change, and a pause can follow it. A removal is final, and two nodes that have not communicated since have only their clocks |
| A write | It never returned, so it is concurrent with the later one, and guarantee 3 allows either order. To refuse it, each put would need a clock sample that is newer than the last write of its key. Contended keys would then take one put per round trip. That was not built |

**Workaround.** Wait for the timeout of the killed command, or check its effect afterwards.

**Tests.** `NodeCommandsTest.DelayedDrainOfACallerThatLostPowerDoesNotOverrideACancellation`, `PausedRemovalDoesNotDeclareANodeDeadThatHasReturned`, and `DelayedCommandTest`, whose `YieldsToACancellationAfterItsLastRead` is the expected failure.
