# increment-trusts-damaged-parts: Increments reported complete points on top of a damaged part (narrowed)

**Found by:** a model-run audit of 0.7.0.

**Symptom:** After one changed byte in a part, each `--incremental` succeeded, and none of those points could be restored.

**Cause:** A run only [listed](increment-follows-missing-part.md) its lineage's parts, and `list-backups` not even that.

**Fix:** A run verifies a lineage of up to 256 MiB whole, and is full after damage. Of a larger one it verifies that much, but at least a 24th, in rotation. `list-backups` marks a point that lacks a part.

**Remainder:** Up to 23 increments of a large chain can precede the one that finds the damage. Reading everything would make each increment as slow as a restore's verification, and would still miss damage that follows the read. No check at the time of a backup can promise a later restore.

**Tests:** `IncrementAfterADamagedPartIsFull`, `SamplesOfALargeLineageCoverEveryChunk`.
