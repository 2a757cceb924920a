# Checking client histories

## Problem

The simulator, the chaos test and runs on real machines need one judge of the five promises. It must take milliseconds
for a simulator seed and bounded memory for millions of operations, accept writes whose outcome is unknown, and allow
for clock error without becoming blind to a stale read that comes a millisecond after the write.

## Options

| Option | Verdict |
|---|---|
| One rule per promise, on unique keys | Linear, but says nothing about overwrites, erasures or a retry applied twice. `bench` uses it, for volume |
| Linearizability of the whole map | Rejects correct histories: scans and range erasures are not atomic across keys |
| Zone test for registers with unique values | O(n log n), but every erasure writes the same value, and an insert is conditional |
| Depth-first search per key with memoization | Fast on correct histories, but backtracks over the whole prefix on a wrong one, which is the case that matters |
| **Just-in-time linearization per key** | Chosen. One forward pass; the first operation that leaves no configuration is the one to report |

Only the last was built; the others were rejected on paper. A scan is projected to a read of every key in the range that
it covers, so an omitted record is a read of "absent", and the promises need no separate rules. A failure is classified
afterwards, to name the promise.

## Unknown outcomes

Such a write stays concurrent with everything after it, so a plain search doubles with each. Three reductions avoid that:

1. If its value is unique and was read, it took effect before the first such read ended. It becomes an ordinary write.
2. The rest fall into a few classes (erasures, puts of a value never read, inserts of a value never read). A
   configuration counts how many of each it has used instead of recording which.
3. Reads are linearized at the first opportunity, and a configuration is dropped if another with the same state and
   pending writes has fewer pending reads and has used no more unknown writes.

A key with 4,000 unknown outcomes among 8,000 operations is checked in about 7 ms. The reductions were not timed
separately. They are tested against an exhaustive search on 30,000 random histories.

## Clock error

Widening every interval by the clock error would hide violations of read-your-writes, where the read follows the write
at once. So the allowance applies only between history files, and the search keeps the exact order within each file.

## Cost

A synthetic history of 20 million puts and gets on a million keys takes 17 bytes per operation on disk. Checking it took
61 CPU seconds and 360 MiB with the default 1 GiB limit, on a busy machine. Each key range rereads the files, so the cost
grows with the square of the history at a fixed memory limit; much larger histories need a higher limit or `--shard`.
Writing one temporary file per range would make it linear.
