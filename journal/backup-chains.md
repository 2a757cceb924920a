# Backup chains

## Problem

A backup copied everything through one process into a local directory. With [change windows](change-windows.md), a backup can copy only what is new, in many processes.
Those share nothing but the target, which may be S3: no lock, no rename, and no conditional write that every server has. [The manual](../docs/guide/backups.md) has the result.

## No coordination

Every run writes under a unique name, and its manifest comes last. The manifest names its parent, so two concurrent runs of a shard are two valid branches, and a killed run is invisible.
One listing of `runs/` gives the cluster, the shard count, the points and their times. A run writes a marker and then lists, so of two clusters that start in one empty target at least one is refused.

| What makes a point | Why not |
|---|---|
| The k-th run of each shard | A shard that fails once stays one round behind for good |
| Each shard's last run before a time | Half a round, or a shard that stopped a week ago, would count as complete |
| Runs that are close in time | The result would depend on a threshold and on the machines' clocks |
| **A run joins the newest point that lacks its shard, and those begun while it ran** | Chosen. Concurrent shards realign in the next round. Sequential ones need the failed run repeated |

A point's time is the *end* of its last run. With the start, `--as-of` a time just before a mistaken erasure could choose a point that contains it.

## Restore

Applying the runs to the cluster in turn would show erased records for a while, and need erasures of live keys. So the restore merges them, and writes each key once, in key order.
A merge of whole 64 MiB parts would hold one per run. Files are therefore sequences of 1 MiB chunks, which the manifest indexes; a route's restore reads only its chunks, and a lineage ends at 1,000 runs.
An insert does not say whether the key existed, so the restore reads the cluster's range alongside. That gives the summary's counts, and a repeated restore writes only what is missing.

A plain backup keeps its format, for the scripts and the rollback of 0.6.0. It is now read as a window and stores the cursor, and each of its parts is a valid chunk. So a manifest alone makes it a chain's first point.

| Blocks of a chunk (5 million parcel records of 202 bytes; one run each) | Bytes per record | Client CPU per record |
|---|---|---|
| zstd, as in a plain backup | 71.9 | 1.46 to 1.74 µs |
| **Columns, as in storage** | 50.2 | 0.78 µs |

## What a shard costs the nodes

At first only the client skipped foreign routes, once a bucket bound or a cut key had named one. With many routes in a bucket, each shard fetched much of the data.
Now the request names the shard, and a read omits the blocks whose first and last key have the same foreign route. That needs only the table index. A scan without a shard pays one comparison.

| Bytes sent per record by 16 shards together; one process needs 50 | Client only | With the node's skip |
|---|---|---|
| Full, 16 routes | 74 | 50 to 51 |
| Full, 1,000 routes | 364 | 77 |
| Increment of 102,000 records, 16 routes | 266 | 57 to 59 |
| The same, 1,000 routes | 670 | 410 |

Single figures are single runs. The remainder is blocks with several routes. Filtering their records on the node would save the bytes, but each shard would still make it decode them, so that was not built.

With 10 million records, one run each, a chain's backup took 4.8 s and 427 MiB, or 5.2 s to SeaweedFS on the same cores; a plain one 7.5 s and 774 MiB.
Their restores took 12.0 s and 193 MiB, 13.9 s, and 14.9 s and 387 MiB. The comparison with an equal cluster took 2.6 s. Three nodes limit a restore, so more shards on one machine gain nothing.

## Cost on one machine

`bench/backup_chain.py --shards 1 16`: 5 million records of 202 bytes on 16 routes, three one-core nodes and four client cores of a shared 2.8 GHz Xeon; the range of three runs.

| | One process | 16 shards on the same cores |
|---|---|---|
| Full backup, records/s | 1.6 to 2.2 million | 1.7 to 2.0 million |
| Restore, records/s | 0.6 to 0.9 million | 0.6 to 1.3 million |
| Bytes that the nodes send per record, in a full backup | 49.5 | 50 to 51 |
| The same in an increment of 102,000 records | 49.1 | 57 to 59 |
| Size of that increment | 0.25 times its keys and values | The same |

Nodes skip the blocks of other shards' routes, but a block with several routes goes to every shard. With 1,000 routes, 16 shards fetched 1.5 times the data in the full backup, and 8 times in the increment.
One route is never divided. [The fleet](fleet-of-0.7.0.md#sharded-backups) has the scaling over more machines.

## S3

Objects are bounded instead of multipart, so an interrupted upload leaves nothing that a listing hides. libcurl signs the requests.
Linking it would add 6 ms to every command (`rpstore --version` took 14 ms, and 20 ms with libcurl preloaded; three runs of 100), so it is loaded on first use.

**Wrong guess:** that the signed SHA-256 protects the body. SeaweedFS 4.18 stored a body in which the test's proxy had changed a bit, and the backup reported success. Each upload now has a `Content-MD5` too.

## Not built

- Resuming a killed run. A run retries through node failures from its cursor, but a new process starts again.
- Pruning and merging old points. A user [replaces the whole target](../docs/guide/backups.md#bound-the-size-of-a-target).
