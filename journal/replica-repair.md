# The state machine of a replica's repair

**Problem.** Seven values in three classes encoded where a replica's repair stood: four flags, a tick that doubled as a flag, the checkpoint's damage mark and whether the applier was open.
Each of a dozen conditions combined two to five of them, and no test could enumerate the combinations.

| Option | Result |
|---|---|
| One enum | Rejected after listing the combinations that occur, about 25. They are close to a product: an error of the environment closes an intact state, and a state with wrong contents is reopened if no peer can repair it. Each event would need a row for every value of the other factor |
| One class with two enums, `Damage` (5 values) and `StatePhase` (7), and one transition table for each | Chosen: 26 rows. An event that cannot occur in a phase fails a check |

The checkpoint's mark is now only the durable form of `Damage`, and the applier's flag only guards the applier. `ReplicaRepairTest` compares all 350 pairs of state and event with a second, dense form of the tables.

Writing the tables showed two rules that the flags had hidden. Both are kept, since the change was to alter no behaviour:

- A verification pass overrides what single reads found while it ran, so it can clear wrong contents.
- A divergence that finds the state already closed does not set the checkpoint's mark. The next start detects the divergence again.
