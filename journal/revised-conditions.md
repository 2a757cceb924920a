# Conditions whose meaning changed, in a mixed cluster

0.8.0 corrects three kinds of condition: an ordering with a number, a number such as `.5`, and the column `time` for a key without parts. A node of 0.7.0 evaluates them by the old rules and marks the piece
as evaluated, so during a rolling upgrade the answer would depend on the replica.

| Option | Result |
|---|---|
| Normalize the constant in the client | Repairs `.5` as a constant, but no cell |
| Wait for the cluster version | Wrong answers until the upgrade is finalized, and the client would have to know the version |
| Never send such conditions to a node | Right, but `grams>=1000` would transfer the whole range for good |
| Send them in a field that 0.7.0 ignores | Chosen |

A node may already answer any query with its stored blocks, which the client then evaluates. So an old node, which sees no query in `ScanRequest.revised_query`, needs no negotiation, and other
conditions are still filtered there. The cost is the transfer of unfiltered blocks from old nodes, for these conditions only.

A new node likewise sends stored blocks for such a condition of an old client, which then applies its old rules to all of them. The first version applied the new rules there, and
[the old client's answer depended on the replicas](bugs/old-client-mixes-condition-rules.md).
