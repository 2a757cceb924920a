# isolated-node-approves-stop-and-dead: a restarted, cut-off node approved `safe-to-stop` and `remove --dead` for a whole group

**Found by:** an independent model-run test of the operator's cluster commands.

**Symptom:** Both commands exited with 0 for the three running members of a group, which then exited for good when the partition healed.

**Cause:** As in [remove-unknown-groups](remove-unknown-groups.md): no known group was at risk.

**Fix:** `safe-to-stop` uses the same proof as a removal. `remove --dead` takes an incomplete survey for a risk of loss. One silent node makes a
survey incomplete only if two nodes are dead, since it may then hold the last replica of their group. A handoff in progress to an
unknown group does so whenever two are silent.

Cost: a plain `--dead` needs `--accept-data-loss` while some range is unavailable and a second node is silent or two are dead.

**Test:** `NodeCommandsTest.NodeThatKnowsNoGroupApprovesNothing` and `LostGroupTest.HandoffToAnUnknownGroupMakesARemovalRiskALoss`.
