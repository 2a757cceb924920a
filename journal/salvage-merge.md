# Merging a salvaged copy

**Problem.** After a forced recovery, a copy outside the group can hold acknowledged writes that the group lacks. The group has served writes since. Records have no versions,
so a key that is only in the copy either never arrived or was erased later.

| Option | Result |
|---|---|
| Insert the absent keys, as from a backup | Exact for keys that are only inserted. An erased key returns, and puts and erasures are lost. It remains the form without `--base` |
| Record versions and tombstones | Tombstones would have to stay for as long as a node may return |
| Three ways, against the state from which the recovery began | Chosen. It needs no format on the write path |

**Details that the table of cases hides.**

- A key that the copy lacks is an erasure only if the copy owned its region, could read it, and had not expired it. A forced recovery can set `retention` to `none`
  while the cut-off minority goes on expiring; without the cutoff in the backup, `--overwrite` would erase those records from the live cluster.
- A key that the base lacks is new only if the base owned and could read it. The first version inserted every such key, which [undid later erasures](bugs/merge-undoes-later-erasures.md).
- A put or an erasure is a read followed by a write, since there is no conditional write. It therefore needs `--overwrite` and stopped writers.
- A copy that is older than the base would undo the writes between them, so it is refused by its log position.
- The origin is in the last part, because the unreadable regions are known only at the end. The format version is unchanged: a salvaged backup is also a valid ordinary one.

**Test.** `SalvageMergeTest` compares 100 random pairs of backups, with random regions, slots, cutoffs and ranges, with a model.
