# The client's cost of a large scan

## Problem

A scan of 50,000 records took 10 ms of the client's CPU time, against a floor of 1.7 ms for receiving the bytes and filling the
result. Decoding and merging were 44% of it and page faults 21%. The targets were half the CPU time and 0.6 times the median latency,
with an unchanged block format. **Both were missed:** the ratios are 0.55 to 0.75 and 0.59 to 0.84.

## Method

An Intel Xeon at 2.8 GHz, shared with compilers, so one program's time varied by 1.5 times between runs. Old and new ran alternately.
Decoder times are CPU ns per record of `DecodeRuns`, over the samples of `rpstore_microbench`. Instruction counts are from callgrind, and exact.

## Result

`client_benchmark`, 50,000 records, three one-core nodes on loopback. Each cell has three runs, in ms.

| | Client CPU, 0.6.0 | Now | p50, 0.6.0 | Now |
|---|---|---|---|---|
| One client core | 10.0, 12.7, 10.6 | 6.8, 7.8, 7.1 | 10.3, 13.9, 11.1 | 7.4, 8.9, 7.5 |
| Three client cores | 14.1, 11.6, 12.5 | 8.5, 8.8, 9.3 | 7.5, 5.9, 6.5 | 4.6, 5.0, 5.3 |
| One core and TLS, with the servers of each version | 15.4, 16.9, 13.7 | 11.4, 9.4, 8.6 | 18.5, 18.0, 15.7 | 12.7, 10.8, 9.2 |

## The decoder

A block's fields are compiled into a `RowProgram`. One step writes 16 bytes of each row: either constants mixed with two 8-byte words of
digits, by one byte shuffle, or a copied chunk. A parcel record takes 17 steps. Four inner loops have an AVX2 form, chosen at run time.
Parsing and validation exist once, so an instruction set cannot change which blocks are accepted.

| Median of five runs | Parcel | Incompressible | JSON | CSV | Binary | Text |
|---|---|---|---|---|---|---|
| 0.6.0 | 111 | 126 | 172 | 121 | 177 | 289 |
| Portable kernels | 102 | 101 | 169 | **135** | 168 | 287 |
| AVX2 | 72 | 95 | 148 | 106 | 155 | 276 |

A processor without AVX2 decodes the CSV sample 12% slower than before. Text is bound by zstd.

| Parcel records | Instructions | In the cache | 50,000 records |
|---|---|---|---|
| 0.6.0 | 1,015 | 72 | 115 |
| AVX2 kernels; all steps for four rows at a time | 620 | 59 | 90 |
| Shorter kernels for two and four digits; key order from one masked integer | 576 | 51 | 81 |
| One step at a time for a tile of 32 rows, prefetching the next tile | 545 | 50 | 83 |
| Prefetching the output while digits are formatted | | 52 | 69, against 76 beside it |

These are each series' best times, from different minutes. Tiles were no faster than four rows, and stayed because only one loop then depends on the instruction set.

**The wrong guess was that instructions decide.** They fell by half, and the time by a third. A scan writes 16 MB that no cache holds, and one
core of this machine moves about 9 GB/s, so memory alone is 35 ns per record unless it overlaps with computing.

| Tried for the cold output | ns, against 83 to 89 with a prefetch per step |
|---|---|
| No prefetch | 125 |
| `memset` first, as in 0.6.0 | 95 |
| Writing a tile in the cache, then `memcpy` | 93 to 97 |
| The same with non-temporal stores, which also slow the reader | 84 to 89 |
| Huge pages | No change |
| Bursts of 16 prefetches between fields | 82 |
| **One prefetch per iteration of the digit loop** | 10% less |
| Also prefetching the entries and the next block | A further 4%; not adopted, since the decoder would have to know its caller's arrays |

AVX-512 was not built. A prototype with 64-byte steps took 0.67 times the old decoder's time, as this one does, and not every machine has it.

## Buffers

The pool had one size, for decoded blocks. It now has size classes, evicts the oldest buffer, and also serves received frames. Page faults per
scan fell from between 250 and 790 to about 10. In the one run of 0.6.0 above that had only 10, the CPU time was 11.6 ms instead of 12.5 and 14.1.
A process keeps at most 48 MiB, and a server releases them when it is idle or short of memory.

`client_benchmark` had hidden these faults: growing its list of keys freed a large array, which raises glibc's trim threshold.

Prefetching in the conversion of entries to records took it from 6.0% to 4.3% of a profile.

## TLS

Each block of a reply was a slice of its own, and so a TLS record of 8 KB, with an allocation on both sides. Slices that are adjacent in memory now fill
records of 16 KB. The servers' CPU time per scan was 9.1, 6.5 and 6.9 ms against 9.7, 8.3 and 7.9 for 0.6.0, which also sent more hedged replies. The change was not timed alone.
Without TLS it is about 4 ms.

Plain frames were already read straight into their buffer. With TLS, OpenSSL 3.0 copies each record in and out. All user-space copies were 4% of the client's time,
so those two were left. Each stripe was already decoded on arrival.

## What remains

Of the client's time, writing the rows is a quarter, and the arrays of entries and records an eighth. Both are bound by memory. Only a result that is not
a list of contiguous keys and values, such as columns, can avoid them. On separate machines the transfer takes most of a scan's time.
