# Import, export and backup

Timings are from a shared, heavily loaded machine, so CPU time is more reliable than elapsed time.

## Ambiguous files

A misread time files a record where no query finds it, so the importer stops and names an option
instead of guessing. That covers `08/01/2027`, two-digit years, bare numbers, missing zones and the
hour of a clock change. The delimiter needs no statistics: the user names the columns, and only the
right delimiter yields a header with them. The same test skips title rows.

Of 71 generated variants of a parcel table, 62 gave the same records, 2 were empty and gave none, and 7
were refused with the line number: 4 ambiguous dates, a total row, a units row and a Markdown fence.
None was misread. The trial added the hint about `--skip-invalid` and a message for JSON arrays.

CSV output marks formulas with a leading apostrophe. Removing it on import would make CSV round-trip,
but would alter a user's own `'=x`. Import stays literal, and JSON Lines is the lossless format.

## JSON parser

The first version built an nlohmann document per line. Its lexer and allocations led the profile, and it
had a silent misread: a 22-digit parcel number became a double. A Boost.JSON event handler receives the
digits as written and reuses its buffers.

| 400,000 lines, three alternating runs | User CPU, s | Elapsed, s |
|---|---|---|
| nlohmann document | 2.20/2.33/2.39 | 2.3/3.5/2.6 |
| Boost.JSON events | 0.88/1.18/1.21 | 1.4/1.8/1.4 |

A million CSV rows with codec keys took 4.2 s, with a flat profile. Parsing is on one thread; the next
gain would be several.

## Printing

GCC 12 does not vectorize the per-byte loops at `-O2`. User CPU seconds for a million records, of which
about 0.2 is the scan:

| Format | `-O2` | Two files at `-O3` |
|---|---|---|
| JSON Lines | 0.79/0.79/0.89 | 0.68/0.71/0.72 |
| CSV | 0.49/0.59/0.49 | 0.40/0.43/0.44 |
| Table | 0.50/0.42/0.37 | 0.24/0.31/0.21 |

## Backup

Copying segment files would be faster, but ties a backup to one bucket layout. A streamed scan already
has the required guarantee and restores into any cluster. A manifest was rejected because it would be
rewritten after each of 125,000 parts at 8 TB. Each part states its own key range instead, so the files
present are the resume state and their tiling proves completeness.

2.36 million records took 3.4 s and 152 MiB to back up, and 10.2 s to restore into three new nodes (one
run each). At that rate, 40 billion records would take 16 hours to back up through one process. Sharding a backup
by key range is the missing step.
