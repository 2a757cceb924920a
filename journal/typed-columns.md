# Typed columns, groups and text output

**Problem.** A scan of 50,000 records took 6 ms, but 136 to 207 ms as columns over HTTP or the command line, and 344 ms in Python with `json.loads`. Each value was parsed twice, each cell took a hash lookup and three
bytewise passes, and each time went through `absl::FormatTime`.

**Design.** `ColumnSplitter` turns a chunk of records into cells that point into them. Typed columns, groups and every text format read those cells, on up to four threads of the client's decode pool.

## Decisions

- **One pass, repeated if the guess was wrong.** All columns and their types are known only at the end. A chunk is encoded for those known so far, and its records are kept. If a later one adds a column or
  widens a type, the affected chunks are encoded again. The result therefore does not depend on batches or threads. The cost is memory for both records and rows.
- **One type per column, which loses nothing.** Arrow's unions were not built: the result is for data frames. A number that `int64` or a double would change makes its column text.
- **Python's `query` returns a whole result.** An Arrow stream has one schema, which a streamed scan cannot promise. C++ has `QueryStream`, with a schema per part.
- **HTTP's cells are typed by default.** JavaScript rounds long numbers, so `cells=text` keeps the strings of 0.6.0.
- **The command line still refuses a column that no record has,** since a typo once gave an empty export. With conditions, that is a normal result, and only reported.
- **`all` omits a member `time` that is the key's time.** Otherwise each export and import added a column `value.time`, then `value.value.time`.

## Splitting

CPU ns per record, the best of 40 to 60 passes (`rpstore_microbench --benchmark_filter=Convert/`). Decoding the blocks took 96 to 101 in the same series.

| Method | Regular JSON | Optional members and free text |
|---|---|---|
| The general reader, predicting each member's column from its predecessor | 297 | 260 |
| A second parser that matches the predicted `"name":` | 209 | 176 |
| **A cache of layouts,** and otherwise the general reader | 124 | 294 |

The second parser was rejected. It repeated part of the grammar, and did not apply to imported rows, whose members repeat the key. It remains the better method for irregular values.
The cache then got longer pauses after misses, and names an inline comparison. A later series had 86 and 199, with 91 for decoding; it included a quieter moment, so that gain is not isolated.
In it, typed columns took 149 and 295 in all, CSV columns 226 and 343, and CSV keys and values 88 and 129.

## Interfaces

`bench/query_interfaces.py`: 50,000 of 400,000 records, three one-core nodes and three client cores of a 2.8 GHz Xeon whose other cores were busy. Each cell is the range of three runs, in ms. The earlier build has 40 calls a
run, form after form; the new one 100, in turns, ten minutes later.

| Form | Before: p50; p99 | After: p50; p99 |
|---|---|---|
| HTTP JSON | 29-45; 45-61 | 31-34; 47-**117** |
| HTTP CSV | 42-59; 63-155 | 32-34; 47-**56** |
| HTTP, all columns, JSON | 108-188; 143-220 | 31-33; 43-45 |
| The same as CSV | 133-216; 226-249 | 34-35; 44-48 |
| HTTP, three columns | 109-170; 176-195 | 17-18; 24-**55** |
| Command line, table | 42-48; 50-67 | 35-38; 45-**65** |
| Command line, CSV | 67-83; 81-102 | 37-41; 48-**66** |
| The same, all columns | 190-233; 250-270 | 39-45; **51-66** |
| All columns as a table or JSON Lines | | 43-50; **51-77** |
| Python, all columns | | **11-16**; 15-33 |
| Python, three columns | | 7-10; 13-21 |

The targets were a p99 of 50, and a p50 of 8 for Python. A command that reads one record took 18 ms there, mostly for loading 30 libraries. pyarrow takes a result in a further 1.0 ms, and Polars in 6.8.
Counts by depot over a million took 32 ms in Python, 46 over HTTP and 55 on the command line (p50 of one run), against a target of 20.

With `--irregular`, all columns took 88 ms over HTTP instead of 228, in one run each on a far busier machine. Keys and values alone took 65 and 73, so the scan itself was slow. The benchmark had just erased and imported the
range; the cause was not established.

| Change to the command line, alternating calls, p50 | Gain |
|---|---|
| Formatting on other threads while one writes | First to last byte: 17.6 to 14.0 ms for CSV, 17.4 to 10.3 for an aligned table |
| Defining only the selected command's options | 1.3 ms until the first byte |
| Huge pages for its heaps | None: 5,700 page faults became 1,000, but a piped scan took 58 ms instead of 56. Removed |

## A second profile

On a busy AMD EPYC virtual machine, Python's 50,000 rows of all columns took 20 to 25 ms of client CPU time: about a third for decoding, and 45% for splitting and typing. That is at least 7 ms on three cores.
The variants ran at the same time on one core, which shares the noise but inflates the times. Each cell has three rounds.

| Cumulative change | Instructions per record | Cells, ns | Typed columns, ns |
|---|---|---|---|
| Before | 1,636 | 116, 116, 140 | 218, 196, 225 |
| Keys reuse the previous key's hour; integers are parsed without a second validation | 1,471 | 101, 99, 121 | 197, 183, 203 |
| The cache of layouts uses AVX2 | 1,329 | 92, 91, 107 | 187, 180, 196 |

CSV columns gained 8%, and the irregular sample nothing. Two concurrent Python clients took 25.5, 25.1, 24.7 ms of CPU time per query before and 24.5, 20.9, 23.0 after. The p50 stayed within the noise, at 11 to 14 ms, so the target is still missed.
Typed columns straight from the encoded fields would save an estimated half. That was not built: it needs a merge of overlapping runs for each column, and a second source of rows in the ordered stream.

**Huge pages for the command line were tried again, and removed again.** Page faults are a third of its CPU time here. Huge pages cut that time by 22 to 27% and the p50 by 4 to 19 ms, but the p99 rose in all six pairs of 100 calls,
for example from 112 to 164 ms and from 103 to 105. The kernel reported no compaction, so the likely cause is the host's first touch of 2 MiB. They also added 40 to 50 MB of resident memory.

A command that reads one record took 15 to 17 ms of CPU time, about half of it for loading 31 shared libraries. Linking fewer of them is the largest gain left for the command line.

## What went wrong

- Twelve requests for 258 sparse columns took a node with a limit of 256 MiB to 254 MiB, against about 200 before. Wide rows now have smaller chunks, and HTTP formats early only below half its budget: 177 to 217 in four runs.
- A count that bypasses batches needs a timer for its timeout. The timer did nothing at first: a stream checked its stop request only while no batch was ready.
- A `ValueCounter`'s memory is outside HTTP's budget, so only one request at a time has one. The others count batches, which took 212 ms for a million records.

The Arrow export was checked by hand against pyarrow 25, Polars 1.44, DuckDB 1.5 and pandas 3.0. The test suite has its own reader of the interface, which needs no package.
