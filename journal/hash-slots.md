# Hash slots in the state machine

## Problem

On 600 one-core servers with 0.4.0, two routes had 54% of the failed inserts, and their nodes sent 15 times the
median's bytes. A split cannot cool a tail, so a bucket must be able to hold only some hash slots of its range.
This page is about storing and moving such buckets. The policy is the balancer's.

The store could only clip by key. A finished handoff erased the source's whole range, and a target refused any
overlap, replaced the range with each chunk and erased it on abort.

## Keeping slots apart in one store

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| A second store for staged slots | Its files, checkpoint and snapshot would double the recovery paths, and activation would have to move tables between stores. It does not help the source, which must still drop some slots. |
| Prefix stored keys with the slot | 64 sources per scan, and stored blocks could no longer be sent as they are. |
| Write a tombstone for each key that leaves | Needs a read of the whole range inside Apply. |
| Leave the records, and always filter by the bucket's mask | A record that the sibling erased returns with the next gather. Every read of a spread range would decode its blocks for good. |
| **A slot filter on each table reference** | Chosen. Erasing slots takes no I/O, compaction removes the filter, and retention needed the same mechanism for its cutoff. |

The invariant is that a store has no visible entry outside its owned, withheld, staged and handed-off regions,
and that these share no key. So staging only adds runs, and a read filters only while another region overlaps its
range. In the steady state a spread bucket is read from stored blocks like any other.

## Decisions in the protocol

- **One mask per attempt.** Adjacent buckets may have different masks. A list of regions per attempt would have touched
  every step, so the leader instead starts one attempt for each run of equal masks.
- **The slots that stay keep their epoch.** Hints about them are still true, so nothing needs publishing.
- **A gather aborts the target's own undecided handoffs of those buckets.** It raises their epoch, after which the epochs
  fixed by Freeze would not outrank it (`GATHER_WHILE_FROZEN` in the model). Refusing the offer instead needs a second
  rule for Begin, and still misses the confirmation of a withheld copy, which also adds slots.
- **Withheld copies are a list, not a table.** After a forced recovery a group may hold its own slots, a handed-off copy and
  a prepared gather of the same keys, each with its own epoch.
- **A range erasure records its slots.** Otherwise one sibling's result would stand for the other's after a gather.
- **The source's cutoff applies to its own slots.** At first a filter could not say "these slots, before this time". The cutoff was applied
  to all slots of a gathered range, or to none if the target had a newer setting. Both were wrong, and each now has a test: the first erased
  records that the target's setting still kept, and the second brought back records that had expired during the handoff. A filter now has a
  list of cutoffs by slots. Two references to each table, one per set of slots, would have needed no new field. But the source's cutoff is
  ahead of the target's in about half of all gathers under retention, and each of those would then have rewritten the whole range.

## Model

`spec/handoff.pml` treats its two keys as two slots of one range in half of its behaviours, and has 18 mutants, 8 of
them new. The first version erased both keys in either order and in both modes: 28.7 million states, and the first slot
mutant needed 20 million, because that mode was searched last. Fixing the order by symmetry and searching slots first gives
10.8 million states, and at most 1.1 million per mutant.

## Simulator

300 seeds applied 33,000 spreads and 37,000 gathers of a bucket, counted on each replica. The first runs found no fault in the
state machine. They failed only where other layers still ignored slots: a scan's miss was forwarded to the wrong sibling, and a
range erasure never found an owner. The planted bug `gather_drops_deduplication` failed 2 of the first 98 seeds.
