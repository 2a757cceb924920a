# Profile-guided and link-time optimization

## Problem

An insert's [profile is flat](request-path.md), which suits the compiler better than changes by hand. A prototype gained 5 to 17%, but had been trained on the loads that measured it.

## Decision

`make optimized` builds an instrumented program, runs `scripts/run_training.sh`, and builds again with the profile and link-time optimization. That takes 313 s on 32 cores, against about 120 for `make`.
`make deb` packages the result. `make`, the wheel and the tests use the release build, so CI takes no longer, and does not test the optimized program.

The training runs five nodes with 4 MiB buckets, without and with TLS: a preload, unbatched inserts with scans, batches of 30, and mixed operations. It uses the benchmarks' generator, but none of their rates, sizes or seeds.

| Question | Chosen | Rejected |
|---|---|---|
| Where the profile is kept | Nowhere. Each build trains again | A checked-in profile is outdated by the next commit |
| Code that the training misses, such as HTTP, recovery or another processor's decoder | `-fprofile-partial-training` compiles it as without a profile | By default GCC would optimize it for size |
| Directories | One for both steps, without ccache | With two, and ccache's rewritten paths, GCC rejected the profile for changed source locations |
| The server ends with `_Exit`, which writes no profile | It calls a weak `__gcov_dump` | An `#ifdef` would make the two builds' control flow differ |

## Results

`bench/insert_cost.py --cores-per-node 1 --client-cores 7 --seconds 12`, alternately on an otherwise idle 32-core machine, in µs per record. The last two columns are b1790aaf. The host delayed its third release run.

| | 0.6.0 | Release | Optimized |
|---|---|---|---|
| Server, unbatched | 32.5, 27.0, 33.3 | 33.8, 28.5, 39.1 | 34.0, 27.9, 27.5 |
| Client, unbatched | 42.2, 35.1, 41.9 | 40.3, 36.9, 47.9 | 41.6, 35.6, 35.1 |
| Server, batched | 8.7, 8.2, 8.7 | 8.1, 7.8, 10.9 | 8.3, 8.1, 8.0 |

One build varies by 20%, so these resolve no gain.

At 94e7655c the three builds therefore ran at the same time on the same cores, three times for 22 s, with 10 client cores. Each then costs more than it would alone.

| | 0.6.0 | Release | Optimized | Optimized against release | Against 0.6.0, median | Target |
|---|---|---|---|---|---|---|
| Server, unbatched | 48.0, 46.1, 43.0 | 48.4, 50.0, 43.1 | 44.6, 45.5, 42.5 | -8, -9, -1% | 0.99 | 0.7 |
| Client, unbatched | 108, 106, 100 | 108, 115, 102 | 100, 104, 96 | -8, -10, -6% | 0.96 | 0.65 |
| Server, batched | 9.4, 10.6, 9.9 | 10.0, 10.5, 10.5 | 9.4, 9.9, 9.6 | -6, -6, -9% | 0.97 | 0.55 |

The optimization gains about 7%, less than the prototype, and little more than the release build has lost since 0.6.0.
In the third batched run, the optimized build had 161 failed inserts and a p99 of 4.1 s, against about 1 s for the other two. The cause was not examined.

At 8dc7ae1d, [the medians](results-of-0.7.0.md#cost-of-a-record) gained 11% for the servers of unbatched inserts, 9% for their client, and 14% for batches.
