# A second cluster version

## Problem

Several fixes of 0.8.0 need a new format. The [first rolling upgrade](rolling-upgrade.md) knew only "finalized or not": each use of the gate compared with the latest version, and a data directory had one stage.
Raising that constant would have switched off leases, verification records, parity and windows during the upgrade, and a finalized directory of 0.7.0 would have finalized 0.8 at its first start.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How a use names its version | `IsEnabled(version)`, with no default | A flag for each feature: nothing enables them separately |
| What a directory saves | The version that a program must support, and the published one. The six pairs are identity formats 4 to 9, so 0.7.0 refuses the last three unchanged | A field in the file, which 0.7.0 would ignore |
| A directory of 0.6.0 | It keeps its version until `upgrade finalize`, and so its formats | Raising it to 0.7 at the first start. That would delete more code, but a node started by mistake could not go back |
| `upgrade finalize` through a seed of 0.7.0 | The command line checks the nodes' releases first, and the version in the reply afterwards | Only the reply: the old node names no node as old, and may finalize its own version |
| Code for nodes of 0.6.0 | Deleted where it only concerned a direct peer | Deleting all of it. A node of 0.7.0 still forwards to and from 0.6.0, so two refusals stay |

## Checks on real programs

Three of five running nodes of 0.6.0 were restarted as 0.8.0, with an import after the first. Both sides logged the refusal. After going back, and again after a full stop and `upgrade finalize`,
a scan returned all 2,500 records and `verify` passed. An unfinalized cluster of 0.7.0 with two nodes of 0.8.0 finalized 0.7, and later 0.8. Each was run once; the suite has no program of 0.6.0.
