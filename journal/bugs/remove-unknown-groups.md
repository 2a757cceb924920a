# remove-unknown-groups: `node remove` returned 0 while its nodes held every replica of a group

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** All processes crashed during the drain. The first node to restart answered the next poll with "removed", and emptying the nodes lost records.

**Cause:** Group routes are not saved, so that node knew no group of the named nodes. The command took that for proof that there was none.

**Fix:** Each node reports every group that it holds, and that list decides. If a named node is silent, the survey must be complete
(`SurveyAndCheckCompleteness`): the available groups own every key, or too few nodes are silent to hide a group. Always requiring that
coverage would block the commands during any unrelated outage. The second condition also compares the nodes' lists of nodes, since a node that was down
does not know of those that joined. The mode `removed` follows only a report made after the node began to refuse replicas, and two other hosts save it before the reply.

Cost: a drain or removal takes at least two calls. A mode change syncs the view on every node. With two silent nodes, a command lists all
buckets if a handoff disturbs the digests.

**Test:** `NodeCommandsTest.NodeThatKnowsNoGroupApprovesNothing`, `NodeThatKnowsOnlyEmptyNodesApprovesNothing` and
`AcknowledgedRemovalSurvivesAPowerLossOfAllNodes`. `CommandsWorkWhileUnrelatedNodesAreDown` guards against a fix that refuses too much.
