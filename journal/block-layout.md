# Block layout and codec

## Problem

A 50,000-record scan is 10 MB of keys and values. In prototype experiments before the first commit,
10 MB took 89-166 ms at p99 between one-core VMs and 3 MB took 45-61 ms, so there the size decides.
On loopback the decoder decides: zstd cost the client 289 ns per record, or 14 ms. LZ4 was fast and
too large (5.7 MB); zstd was smaller (4.4 MB) and too slow. Stored blocks go on the wire untouched,
so one codec must serve both, and the disk target of 87 bytes per record.

## Method

`rpstore_microbench --benchmark_filter='Encode|Decode|Merge'` on 50,000 records of one route, on one
core of a 32-vCPU AMD EPYC machine that was heavily loaded by other work. Times are CPU nanoseconds
per record, as the minimum/median of nine runs. Sizes are exact. Time differences under 1.3x are
unresolved. Decoding includes the checksum, rebuilding keys and checking their order.

## Options

Parcel records of 201 bytes, in 32 KiB blocks:

| Codec | Bytes | Encode | Decode |
|---|---|---|---|
| Prefix-encoded keys only | 175.7 | 176/189 | 37/40 |
| LZ4 | 107.9 | 405/414 | 75/80 |
| zstd 1 | 71.5 | 730/967 | 190/255 |
| **Typed columns (chosen)** | **49.2** | 347/468 | 85/129 |

These were measured with a throwaway program that timed only the zstd calls (best of five). None was
close enough to be built as a codec.

| Variant | Bytes | Compress | Decompress |
|---|---|---|---|
| zstd -3 | 101.4 | 422 | 104 |
| zstd 1 | 70.5 | 739 | 164 |
| zstd 3 | 72.0 | 814 | 182 |
| zstd 9 | 70.1 | 3,137 | 199 |
| zstd 1, 16 KiB dictionary trained on a quarter of the same blocks | 69.5 | 608 | 191 |
| Bytes transposed by position, then zstd 1 | 106.7 | 624 | 183 |

Levels and dictionaries find more repetition, but what remains after level 1 is not repetition. It is
random digits, and a match of two or three bytes to skip each JSON member name. Transposing by position
fails because one field of variable length misaligns every later byte.

The column codec aligns on fields instead. For each block it strips what all rows share, splits at a
delimiter that all rows have, and stores each field as a dictionary index, a bit-packed integer (with
deltas for sorted ones, such as a key's time), packed symbols, a reference into the key, or text. Values
are first grouped by their number of separators, so optional members and mixed record types align too.
It has no knowledge of JSON, of the key codec or of the benchmark.

## Is it general?

Bytes per record, and decode time (minimum). The first five are synthetic values under the same keys;
the last three are the lines of files on a Debian system under sequential keys.

| Values | Raw | LZ4 | zstd 1 | Columns |
|---|---|---|---|---|
| JSON with names, a UUID and optional members | 195 | 94.1, 82 | 60.4, 160 | 39.2, 149 |
| CSV | 123 | 60.6, 49 | 38.2, 103 | 30.4, 100 |
| Tagged binary fields | 134 | 67.0, 65 | 55.3, 123 | 44.8, 140 |
| Free text | 203 | 112.0, 137 | 80.4, 260 | 69.9, 329 |
| Incompressible | 201 | 172.5, 47 | 173.0, 43 | 161.1, 91 |
| dpkg.log | 76 | 14.0 | 9.0 | 8.1 |
| zone1970.tab | 53 | 34.7 | 27.4 | 26.3 |
| The text of the GPL | 59 | 30.3 | 21.0 | 21.6 |

The large gain needs regular fields. On binary values, text and random bytes it is about 11 bytes,
which is what the key columns save. The price is highest on free text: encoding takes 1,600 ns against
zstd's 1,030, and decoding a quarter longer. Incompressible values decode at half of LZ4's speed.

## Decoder: three wrong guesses

The estimate on paper was 40 ns per record. The first decoder took 375.

1. **Most of it was page faults, for every codec.** glibc returns a released scan's 10 MB to the
   kernel, and the next scan faults it in again. Recycling up to 512 block buffers per process took
   uncompressed blocks from 238/242 to 41/58, LZ4 from 291/299 to 77/116, and zstd from 415/432 to
   184/256. Raising the trim threshold gains as much, but a library must not retune its host's
   allocator. The pool retains at most 56 MiB.
2. **Assembling row by row** from intermediate text, with digits computed by multiplication, took
   181/238 without page faults (64 KiB blocks). Writing one field at a time straight into the rows,
   with a table of four-digit groups, took 145/160.
3. **Strided stores into a cold buffer** were then half of the time. A `memset` of the output first,
   which looks like pure waste, gave 92/124.

The floor is the 37 ns of uncompressed blocks. The rest is spread over scalar bit unpacking, symbol
expansion and digit stores. SIMD versions would need dispatch by CPU and were not tried.

An early encoder split hexadecimal codes at each change between digits and letters. Leaving cells with
more than two such changes whole took the JSON sample from 41.6 to 36.2 bytes (64 KiB blocks).

## Block size

| KiB | 4 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| Bytes per record | 70.1 | 52.4 | 49.2 | 47.6 | 46.9 |

Doubling from 32 KiB saves 3% and doubles the decoding that every small scan and every false positive
of a filter pays, so it stays 32 KiB. Buffers under 24 KiB are not recycled, so a scan over many tiny
buckets still pays for page faults (193/270 ns at 16 KiB).

## Young and settled runs

The plan was a fast codec for flushes and a small one for compaction. It became pointless: columns
encode about as fast as LZ4. The only uncompressed blocks are parts of memtable leaves and small cut
results, which are used once.

## Where runs are merged

Merging a 2% overlay run adds about 23 ns per record to decoding (108/153 against 85/129), because
the merge copies whole spans found by exponential search. The storage engine spends 8 ns per record on a
50,000-record scan. A server-side merge would add decoding, merging and encoding, about 450 ns by the
figures above, to save the client 23. It was not built. Only results under about one block are cut on
the server, which sends 2 KB for ten records instead of an 8 KB block from each run.

## A faster encoder, partial decoding and one merge pass

The format did not change. The old and new code ran at the same time on neighboring cores of a busy
machine, once; the instruction counts below are exact.

| ns per parcel record | Before | After |
|---|---|---|
| Encode | 383 | 258 |
| Decode one run | 126 | 120 |
| Decode with a 2% overlay run | 161 | 126 |

On an idle machine, alternately, three runs each: encoding 342 (337-512) to 219 (218-229), decoding 106 (99-115)
to 91 (91-100), with the overlay 112 (111-134) to 105 (99-106). Incompressible values decode slower: 88 (83-94) to
97 (95-116).

Instructions per record, under callgrind: encoding 3,630 to 2,210, decoding 1,170 to 1,060.

- **Encoder.** Each field cost about six passes over the rows (common prefix, digit count, removal, parse).
  Now one vectorized pass takes the least and greatest byte at each of the next 64 offsets, which shows
  every constant, every fixed-width number and every aligned delimiter. Alphabets come from a sample,
  with a second attempt if a symbol is missing. CSV and JSON with variable-length fields gain only 12%,
  binary values nothing, and the JSON sample grew from 39.2 to 39.4 bytes.
- **Decoder.** Unpacking with a function per bit width, and symbols in pairs, was expected to save a
  quarter. It saved 14%. Filling 13 MB of cold output is a large part of what remains.
- **Merge.** Merging halves recursively copied the large run's entries once per level. One heap of
  cursors now copies each entry once. Compaction uses the same merger, and decodes only the keys of a
  block that it copies.
- **Edge and overlay blocks** decode values only for the rows in the range.
- `-O3` and `-march=x86-64-v3` gained nothing that the noise let through (encode 421, 453 and 426 ns).
- Sending blocks without a copy was not built: the whole storage read of a large scan is 8-18 ns per record.

## A second attempt at the decoder

A throwaway program decoded parcel records, in 25 alternating local runs of each build. Figures are the median of each run's
best time, in ns per record.

| Build | 50,000 records | 2,000 records, in the cache |
|---|---|---|
| Before | 81 | 57 |
| **No cursor update at fixed-length fields; key order checked without a call** | 76 | 54 |
| The same with `-O3` (not adopted: encoding was 2-5% slower, and the best decoding time equal) | 72 | 51 |

The estimate was a quarter; instructions fell by 7%. In alternating runs `rpstore_microbench` gave 120, 95 and 97 ns before and
92, 83 and 96 after, which does not resolve it. The profile is flat: writing some 25 fields per row is a quarter, filling the
cold output a seventh, and expanding symbols a tenth. Only vector code per CPU model could change that much.

xxHash's `xxh_x86dispatch.h` should have saved 3%. It gained nothing, and the unchanged encoder's best time rose from 145 to
178 ns. Dirty upper halves of vector registers would explain that; it was not confirmed.

The vector code came [later](vector-decoder.md).

## Safety

A wrong encoding would be written identically on all three replicas. So the encoder has a round-trip
test over random schemas and a fuzzer of its own. Fifteen minutes each under ASan and UBSan (2.4 million
encoder inputs, 42 million decoder inputs) found nothing.
