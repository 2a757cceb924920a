# Scans of ranges that are spread over hash slots

## Problem

A scan's segments tiled a key range, and the first reply for an interval completed it. With several groups on one range, a scan would have
returned the records of one of them, without an error.

## Representing coverage

| Option | Verdict |
|---|---|
| One scan per sibling, merged at the end | The siblings change along the range and during the scan, so each would again need slots |
| Key intervals that each have a list of slot sets | Every bound of any sibling cuts all of them, so a piece is decoded in up to as many parts as there are siblings |
| **Rectangles of range x slots, ordered by start and lowest slot** | Built. The start of the first rectangle is the bound that all slots have covered, so limits and resume keys need no rule of their own. An ordinary bucket is one rectangle, as before |

Cutting by slots first leaves the range after a spread part in one strip per sibling. Unjoined, an ordinary bucket there would be
requested and decoded once per strip, so planning joins the strips that have one owner.

## Merging

| Option | Verdict |
|---|---|
| Pass the runs of all siblings to the existing run merger, on the workers | Nothing is decoded until the slowest sibling has answered, and each cut between chunks decodes a block of every run twice |
| **Decode each piece alone, and merge the entries on the I/O thread** | Built. Decoding overlaps the transfer |

That merge is on every spread scan's critical path. For 50,000 entries with route-and-time keys, in ms (medians of three alternating runs of a
throwaway microbenchmark, on a busy machine):

| Siblings | 4 | 16 | 64 |
|---|---|---|---|
| A binary heap | 1.7, 1.6, 2.1 | 3.5, 3.9, 4.5 | 6.4, 6.6, 11.4 |
| **Batches of 1,024, sorted by the bytes after their common prefix** | 1.5, 1.6, 1.9 | 1.7, 1.6, 1.9 | 2.0, 2.1, 2.5 |

## A mistake that a test found

The first window always included the first segment of each slot. With a limit, the sibling that answered first was then asked for
more at once, while its records waited in the merger. The window now includes only the segments that start at the frontier, and counts the
waiting records.
