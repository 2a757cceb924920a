# Writes at their limits

## Problem

A handler should hold an event loop for about a millisecond. Each kind of write was sent at its stated limits for 3 s, in a closed loop, to three nodes.
The same client also sent a small put every 5 ms. All figures are model-run, one run each, on eight cores of a loaded machine.

| Call | Write handlers over 1 ms, and their mean in ms: before | After | The client's longest small put, ms: before | After |
|---|---|---|---|---|
| 400,000 inserts of 8 bytes, in random order | 26; 3.4 | 8; 7.7 | 593 | 66 |
| The same, with puts | 45; 3.1 | 8; 12 | 485 | 80 |
| 400,000 erasures | 68; 2.0 | 1; 2.6 | 579 | 66 |
| 200,000 sorted records, as blocks | 1; 1.2 | 0 | 33 | 51 |
| 60 values of 1 MiB | 215; 2.0 | 223; 2.1 | 40 | 40 |
| 40,000 keys of 1 KiB | 96; 1.4 | 48; 1.5 | 70 | 58 |

The second run had 2,000 single inserts a second from other clients, of which none failed, and no election. The first lacked them. The few long handlers of the second run were not traced.

## Changes

- **The client's own I/O thread was the worst loop.** It sorted a whole batch at once, which stopped every client of that thread. A worker now sorts a large batch, and the loop routes it in pieces.
- **A request has at most 4,096 mutations.** Its limit of 512 KiB allowed 18,000 tiny ones. Records of the usual size reach the limit of bytes first.
- **A range erasure joins at most 256 buckets.** In a file of 6,900 small buckets, one of its requests had taken 8 ms. That case was not timed again.

A value of 1 MiB still takes 2 ms, and cannot be divided. The metric covers only message handlers, so it misses entries that are applied after a sync.
