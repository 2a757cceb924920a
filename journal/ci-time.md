# CI time

## Problem

`.ci/run` took 35 minutes on 32 cores. Its seven stages ran in sequence, and pytest had four workers.
The target was 20 minutes from a fresh checkout with an empty compiler cache, with no check removed or loosened.

**Wrong guess: it is mostly scheduling.** Twenty minutes are 640 CPU-minutes, and the stages needed about 900. Overlap alone could not reach the target.

## CPU time

The figures were taken piece by piece on a saturated machine. Those marked ~ are extrapolated from the stated sample.

| Work | CPU-minutes in 0.6.0 | Change | Its own gain |
|---|---|---|---|
| clang-tidy, 651 files | ~200 | A plugin keeps the checks out of system headers | 20.2 s became 5.7 s for one file |
| Release build | 85 | Precompiled headers | 17% on 11 files |
| The same | | Also a higher garbage-collection threshold in GCC | 31% for both, on 4 files, with a threshold of 2 GB. The build uses 400 MB to save memory |
| ASan build | ~150 | The same two | 16% on 3 files |
| Its test files | | Eight files in one translation unit | ~125 s became 63 s for one batch |
| The same build | | No command line, Python module or benchmarks, which no ASan test runs | ~7 minutes |
| Planted-bug build | ~45 | Only the files with a planted bug are compiled again | ~43 minutes |
| Planted-bug search | At least 29 | A recorded seed first; four jobs for each bug instead of 32 | 0.9 minutes with current seeds, and 13.8 with outdated ones |
| The wheel's build | ~10 | ccache with relative paths finds the release objects | 0.9 minutes remain for both packages |
| C++ tests, release | 16, and the simulator's seeds | None | |
| C++ tests, ASan | ~130: 6 to 8 times as slow, on 2 samples | The longest start first. One takes about 5 minutes | |
| pytest | 21, in 43 minutes of a worker's time | Eight workers on 12 CPUs | 10:45 with four workers became 6:15 |
| The previous release's program | New: 44 | The precompiled header is injected into its build | 33.5 minutes remain |

These add up to an estimated 550 CPU-minutes, with the 12 reserved CPUs counted in full. That is 17 minutes on 32 cores if none idles.

## Result

One run of 98a9e7cf, from a fresh clone with an empty compiler cache on 32 idle Xeon cores, took **21:06, which misses the target.** It used 574 CPU-minutes:

| Work | CPU-minutes |
|---|---|
| ASan: build; tests | 115; 183 |
| Release: build; C++ tests | 84; 28 |
| Lint | 56 |
| The previous release's build | 35 |
| pytest | 25 |
| Fuzzers, TSan, models and planted bugs | 48 |

That work alone is 17:56 on 32 cores. Half of the remainder is pytest, which holds 12 CPUs for 6:17 and uses four on average.
More workers on those CPUs are the next thing to try, once repeated runs show that its timing tests tolerate them. So is an earlier start of lint, which ran alone for the last two minutes.

## clang-tidy

Version 14 runs every matcher over the whole translation unit, and then discards the findings in system headers. The plugin
sets the traversal scope to the project's top-level declarations.

With six whole families of checks enabled, four of the project's files gave the same 2,507 findings with and without it.
A file of deliberate faults lost 3 of 25 findings at first: `bugprone-forward-declaration-namespace` compares a declaration with
the classes of system headers. The scope now includes the system classes that share a name with one of the project's, and all 25 are found.

A precompiled header for clang-tidy would save more, but then no build would find a missing `#include`.

## Options that gained too little

| Option | Result |
|---|---|
| `-Og` or `-O0` for ASan | Compiles 12% to 34% faster, but the tests would run slower, and they cost as much as the build |
| Clang for ASan | Compiles no more than 13% faster than GCC with the precompiled header |
| `-g0` | Under 10%, and reports lose their line numbers |
| Huge pages or mimalloc for GCC and clang-tidy | No gain |
| No allocation stacks in ASan | 8% of a test's time, but reports of leaks need them |
| A smaller ASan quarantine | No gain |
| Batches of source files too | Not built. They define members outside their anonymous namespaces, so a renamed namespace does not isolate them |

## Scheduling

`make -j` can overlap stages, but cannot give CPUs to one. Ninja 1.11 also takes no part in Make's job server. So a short
Python scheduler runs about three stages at a time, each with as many jobs as there are CPUs, and the stages at the head of a long chain have priority.

A stage that depends on real time gets 3/8 of the CPUs. A fixed reservation would idle them for two thirds of the run,
so the scheduler changes the affinity of the other stages' processes when such a stage starts and ends. They still share the disk and the memory bandwidth.

## Traps

- ccache hashes an existing `.gch` file when it compiles that header again. A build directory whose header was rebuilt therefore shares no objects with a fresh one.
- GCC rejects a header compiled with `-fPIC` in a file compiled with `-fPIE`, so executables use `-fPIC` too.
- A planted bug's seed is outdated by changes of timing. After a few dozen commits, 10 of 21 still caught their bug.
- The precompiled header changes which identical functions GCC folds, which caused a false `-Warray-bounds` in one file. That file is compiled without it.
- mold 1.10 sizes its table of merged strings from an estimate, and aborted with `ConcurrentMap is full` on one version of the ASan simulator ([the same assertion upstream](https://github.com/rui314/mold/issues/1365)).
  Any commit could meet that, so the presets link with lld. The optimized build ends with the default linker, since lld cannot run GCC's link-time optimization. Its instrumented step keeps mold, and so does the previous release's build.

## Later

With the control plane's and placement's new simulations, the ASan tests alone took 215 CPU-minutes in one run beside other work, against 183. No run with an empty cache has been timed since.
