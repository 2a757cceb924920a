# Missing and unreadable files

## Problem

In 0.4.0, one start with `chmod 000 groups/*/checkpoint`, or with `groups/` moved away, lost 1,000 of 1,000 acknowledged records
that one other replica lacked. Moving the WAL files of all three nodes away and back lost the log's tail, and `verify` passed.
Reading the recovery code showed five causes:

1. Any error while reading a checkpoint counted as damage.
2. The WAL recycled the records of every group that had no usable checkpoint.
3. Such a group kept its witness bit, so it was verified again when its checkpoint returned.
4. An unreadable WAL file was renamed away, and a missing one could not be told from one that never existed.
5. Writes and syncs succeed on a deleted file, so a node without a data directory kept acknowledging.

## Options

| Option | Verdict |
|---|---|
| Clear the witness bit, and change nothing else | Correct for one node. Three unverified replicas are a quorum, so the same mistake on all nodes still loses the tail |
| Infer what must exist from the witness and the group tails of the newest batch | No new file. But a reboot erases the witness, and a missing *newest* WAL file leaves no trace in the others |
| Keep running without the group, and pin its WAL records | The shared log could not be recycled, so one absent file would fill the disk. It does nothing for a missing WAL file |
| **A durable list of required files; stop if one is missing or unreadable** | Chosen. One rule for every kind of file, and a stopped node is a fault that the cluster already handles |

The first option is still needed, for a checkpoint with a wrong checksum. That is real damage, and its WAL records are
useless without it, so they are recycled.

The list can go missing too. `identity` therefore has a second format version, which means "there is an inventory". That also keeps
0.4.0 out, which would delete surplus WAL files without unlisting them.

Costs: one `open` and `close` after each WAL sync, one per listed file each second, and one rewrite of the list per new
WAL file or group. A node that has really lost a WAL file or a checkpoint no longer heals itself. It is replaced after
`replace-after`, or the operator creates an empty file, which is ordinary damage. That needs no new flag.

## Details that the first design missed

- **Replacing a file that was moved away.** A running node would write a new checkpoint and release the WAL, and the operator
  would then move the old file back over it. Every atomic replacement now first checks that the old file is there.
- **"Not certainly missing" is not "present".** At start-up any error of the check is fatal. While running only `ENOENT` is, or
  `EMFILE` would stop every node at once.
- **Segment files keep their old treatment:** a missing one is fetched from a peer, which discards nothing before the copy is
  durable. But if all three replicas missed theirs for a moment, all stayed marked as damaged, and refused to repair each other,
  until a restart. The mark now ends with a successful reopening, unless a checksum was wrong.
- **Other errors of opening a segment** close the state machine and reopen it after 0.5 s. Stopping the process would be simpler,
  but would turn a burst of connections into an outage.

A whole data directory (or one `thread-N` directory) that is absent at the start is an empty disk: the node gets a new id, and cannot
vote as its old self.

## Without a usable inventory

A damaged inventory was replaced by a list of the files present, and the upgrade wrote one that listed only `identity` before recovery
began. In both cases a missing checkpoint looked like an interrupted first snapshot: its segments were deleted and its WAL records recycled.

| Option | Verdict |
|---|---|
| Keep the segments and run without the group | Two such nodes fetch a snapshot from a stale third, and the WAL tail is still recycled |
| Two copies of the inventory | Makes the case rarer, and does nothing for the upgrade |
| Cross-check state directories, WAL group tails, record chains and the witness | Needed for the upgrade, which has nothing else. Misses the newest WAL file after a reboot |
| **The cross-check, and a damaged inventory stops the node until the operator confirms** | Chosen. The confirmation is a separate file, because an empty inventory is also what truncation leaves |

The rebuilt list stays in memory until recovery has succeeded; otherwise the second start would trust what the refused first one wrote.
The cost: a 0.4.0 node that was killed during a first snapshot needs one `touch` to upgrade. The planted bug `trust_rebuilt_inventory`
restores the old behaviour, and the simulator damages the inventory in 40% of its `absent_files` faults.
Seed 158 showed that the first version refused an interrupted snapshot even after the confirmation.

## Seeds that combine a damaged inventory with real loss

Of 87,530 new seeds, 149 ended with a node that refused to start, for a missing checkpoint or a WAL that lacks records. In the three that we traced,
that node had a damaged inventory and also an old or corrupt disk. It cannot tell either from a file that was moved away, so the refusal is right,
and the simulated operator had stopped one step short of the manual. It now creates the file that the message names, but only on the node whose disk the seed
really damaged. A refusal by any other node still fails the seed. Accepting the loss after `rebuild-inventory` alone was rejected: that file only says that the
inventory is damaged, and an operator who forgot a moved WAL file would lose its records.

## Tests

`unreadable_file_test.cc` crosses eight kinds of path with absence, failed opens and failed reads, on one node and on all.
All four cases of `test_missing_files.py` fail on 0.4.0. The simulator draws `file_errors` (twelve operations; 2%, 30% or all calls)
and `absent_files`, on one node or all, while running or across a crash or a reboot.

The first 1,300 seeds with these faults passed, 500 of them with the `data-loss` profile. The planted bugs
`ignore_missing_files` and `discard_unreadable_checkpoint` lose acknowledged writes at seeds 41 and 147.
