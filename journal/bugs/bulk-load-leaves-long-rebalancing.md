# bulk-load-leaves-long-rebalancing: After a bulk load, an idle cluster keeps handing off ranges for minutes (open)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The fullest of 24 nodes had 1.9 to 3.1 times the mean after the load, and over 1.4 a minute later, in two of two runs. The idle cluster made 3 to 17 handoffs per node and minute.

**Cause.** Placement does not spread a sweeping load in time. Afterwards a group sheds 32 MiB in four handoffs every 3 s, whatever its size.

**Fix.** No fix was tried yet. The finder proposes to move a full node's sweep during the load, and to scale a round with the node's data.

**Test.** None, since it needs tens of gigabytes: 60 MB for each node caused no handoff. It shows when twelve clients load 2 to 3 GB for each of 24 nodes in key order.
