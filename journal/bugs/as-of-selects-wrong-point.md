# as-of-selects-wrong-point: A slow clock let `--as-of` select a point with later writes (narrowed)

**Found by:** a model-run audit of 0.7.0.

**Symptom:** A backup machine's clock was behind, so its point was listed before writes that it had.

**Cause:** The point's time came from that clock alone.

**Fix:** A backup asks a node for its time, and its cursor has the groups' logged clocks. It adds to its end time as much as both are ahead. One witness would not do: a node's clock may be wrong, and a logged clock that was once ahead stays so.

**Remainder:** Nodes of 0.7.0 state no time. Sequential shards still stay one point apart if a failed one is not repeated; each says that its point is incomplete, and a restore prints when its runs began.

**Test:** `SlowClockIsCorrectedAsFarAsANodeAndTheGroupsAgree`.
