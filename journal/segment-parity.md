# Segment parity, and reads before logging

## Problem

A repair copies a whole replica, from a peer that is intact and whose state the damaged replica's log can bring up to date. Three bugs had no such peer:
[former-member-deletes-intact-copy](bugs/former-member-deletes-intact-copy.md), [two-damaged-blocks-never-heal](bugs/two-damaged-blocks-never-heal.md) and
[unrepairable-block-stops-writes](bugs/unrepairable-block-stops-writes.md). One flipped bit on each replica was permanent. On three real processes of 0.6.0, a key in such a block was still unreadable after 60 s.

## Options

| Option | Verdict |
|---|---|
| Exchange blocks between replicas | Replicas flush and compact independently, so their blocks differ |
| Repair key ranges at a common log index | A replica that is blocked on an insert cannot reach that index, and a sole survivor has no source. Not built. It would automate the case of wide damage |
| Reed-Solomon codes | They would correct any scattered pages, and need a library. Disks fail in runs of sectors, which interleaving covers. Not built |
| Page checksums and interleaved XOR in each file | Chosen. A file's own checksum proves the result, so no log position is involved |

## Format

[disk-format.md](../docs/reference/disk-format.md#parity-section) has the layout. The first sketch was one XOR page per 64, followed by page checksums and a footer. Working through where damage can fall changed it four times:

- **The last sector** held the footer, the checksums and the trailer, so its loss left an intact body that nothing could prove. The layout now follows from the file's size, and a digest *before* the parity is a second proof.
- **Damage across the end of the body** hit a page together with its own parity. The parity is now rotated, so that every byte of both lies in the stripe of its file offset.
- **Damage that starts inside a page** ends in a second page of the same stripe. In a file of under 32 KiB, two bytes across a page boundary were enough. One more parity page would cost such a file 1.5% or more. The rebuild instead tries each split of the first damaged page's errors, which costs no space.
- **The stripe count depends on the final size,** which the writer does not know while it streams. It keeps a copy of the file's bytes, up to about 16 MiB per running job. Reading the file back would make flushes depend on reads, and a power-of-two stripe count would up to double the parity.

The fuzzer's first run crashed: Clang ignores `aligned(1)` on an alias declaration, which GCC honours. The XOR loop now uses `memcpy`.

## When a replica rebuilds

Only after its peers have failed as sources, because a snapshot also replaces files that are damaged beyond the parity.

- The pass is independent of the state machine. A follower that cannot apply an insert closes its state every 3 s, and a pass that restarted each time would never finish on a large replica. It runs in the group directory's queue, so it cannot race with the removal of its directory.
- A failed pass is repeated after 15 s, or after 20 times its duration.
- **Failed attempt:** if a pass found nothing, the replica dismissed the report once, assuming a file newer than the checkpoint. Two existing tests showed that this hides damage that file checksums cannot see. The pass now verifies the newer files before the state is reopened, and only located damage ends.
- Writing the runbook exposed a gap: after the range of a lost block was erased and restored, its file stayed as garbage below the rewrite threshold, and kept the replica damaged. The scrubber now has every damaged file rewritten. `erase-range` also refused such a range, because it counts the records first, and gained `--no-count`.

## Reads before logging

The leader already looked up each insert, to flag absent keys. An entry with a key that is not cached is now sealed until its reads end, later entries wait behind it, and a failed read removes only that insert.
The flags are computed at the proposal, since an entry that was applied meanwhile may have stored the key. Sealed writes whose bucket leaves are refused, or it could return and order them after later writes.
A hung read no longer shows as a suspended entry, so the leader reports it to the disk check itself.

## Cost

The machine ran other work at a load of about twice its cores, so CPU times of whole clusters vary by a third. Instruction counts are from Callgrind.

| | Without parity | With parity |
|---|---|---|
| Bytes of files of 3 MB | 36,462,816 | 37,088,352 (+1.72%) |
| Instructions of a program that only encodes and writes 720,000 records | 1,555 million | 1,604 million (+3.2%) |
| Its CPU time for twice as many, median and range of 12 | 0.445 s (0.30 to 0.55) | 0.457 s (0.31 to 0.49) |

In a profile of three nodes under a bulk load, the XOR loop had 0.3% of the samples, and all seeded hashing, of which page checksums are a part, 1.3%.

Three nodes, 4 million records, CPU seconds of all nodes in three alternating runs. The second build also has the other changes of 0.7.0 up to that point.

| | 0.6.0 | With both changes |
|---|---|---|
| Bulk load | 27.3, 20.8, 29.2 | 29.8, 30.5, 27.5 |
| Restore over the same keys, files in the page cache | 27.1, 30.7, 26.0 | 23.4, 25.7, 24.8 |
| The same after evicting them | 60.0, 120.2, 67.4 | 50.1, 64.2, 53.6 |

The bulk load's medians differ by 9%, which is within the spread of 0.6.0 and more than the profile explains; these runs cannot resolve a few percent. A restore is no slower.

## Tests

`SegmentParityTest` (seeded), `segment_parity_fuzzer`, both `SegmentRebuildTest` suites, `ParityUpgradeTest`, `InsertReadTest` and `tests/cluster/test_segment_damage.py`.
No simulator fault left a group without an intact peer, so 200 `data-loss` seeds rebuilt no file. With the new fault `corrupt_segments_of_all_nodes`, 100 seeds rebuilt 3,283.
