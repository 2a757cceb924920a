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

## From 32 minutes

New simulations then took CI to 32 minutes. The ASan tests used 268 CPU-minutes, and one of them, ten `upgrade` seeds in sequence, about 18 minutes of real time.
The figures below are single runs on an EPYC machine at a load average of 40 to 50.

| Change | Its own gain |
|---|---|
| Clang instead of GCC for ASan, with the precompiled header | Building the simulator: 58 CPU-minutes became 44. Running it: 18%, 18%, 32% and 50% less CPU time on four samples of seeds. Its code and relocations shrank from 166 to 42 MB, and its data from 122 to 10 MB |
| `-O2` instead of `-O1` with Clang | The same build time. A microbenchmark of the image and the event queue took 1.5 s instead of 2.6, but the seeds gained between nothing and 11% |
| One test for each seed | No CPU time. The longest test is `upgrade` seed 2 alone, which was 83 of the 96 s of its ten in release |
| Only the nine longest ASan tests, and the one with a timeout, have priority, as a stage of their own | Not timed alone. All ASan tests used to starve the builds that the timed stages wait for, while the longest shared its CPU with the others |
| The fuzzers' build gets the precompiled header too | Not timed alone |

**Wrong guess: only the compilers' own speed differs.** The first comparison, above, did not run the programs. With both sanitizers, GCC keeps every inlined temporary on the stack
between redzones: `RunNextEvent`, of ten lines, has a frame of 2,392 bytes. Clang's UBSan has all of GCC's default checks, and also those of float conversions and function types. TSan stays with GCC.

The compilers differed in three ways. Clang evaluates arguments from left to right, so one call with two random draws changed every seed's schedule. With GCC's order written out, 21 of 21 traces are equal in both builds.
Clang 14 also treats `json = {other_json}` as a copy instead of an array, which failed three tests. And its UBSan checks a type at a moment when one test has left no descriptor for that check.

### What did not help

| Option | Result |
|---|---|
| Removing waste from `upgrade` seed 2 | None was found. Outside `operator new` (17%) and `memcmp` (14%), no function takes 3%. The named scenarios' profile is as flat |
| Fewer requests for scans of thousands of buckets | Not built. That seed's scans requeue 445,000 omitted regions and have 125,000 refused. A third of the simulator's clients keep only eight image entries. On a later commit, the default image for all cut the omitted regions from 275,000 to 19,000, and the time from 96 to 56 s. So many of the requests are the workload's intent |
| Huge pages for mimalloc (`MIMALLOC_LARGE_OS_PAGES=1`); free lists in LIFO order; both | That seed took 74, 79 and 67 s instead of 86. A seed of 7 s gained 0 to 12%. Neither applies to ASan |
| ASan: huge pages for the shadow memory, or no release of memory to the kernel | Within the noise |
| GCC with `-O2` or `-Os`, or with traps instead of UBSan's reports | The microbenchmark took 2.7, 5.4 and 2.3 s instead of 2.4 |
| Clang with an inlining threshold of 1,000 | It took 1.0 s instead of 1.5, but compiled a quarter slower |
| Many tests in one process, to save its start | Two tests took 14 and 19 s of real time there, and 3 and 8 CPU-seconds alone. The allocator's share had grown, probably since the quarantine scatters its free lists |

In release, seeds 1 to 20 of the seven profiles take 2.5 CPU-seconds on average: from 1.3 for `quorum-loss` to 5.5 for `upgrade`. Three of the 140 take 40% of that time.

On two busy cores, the scheduler ran `programs`, `unit-build` and `unit-threads` in sequence, and the 500 threaded tests passed in 62 s. So did a sample of 40 pytest tests, of which the slowest took 209 s.
No stage has a time limit. Of CTest's tests one has, 300 s, and it takes 2 s in release and 27 s under ASan.

## Overlapping the timed stages

The five timed stages ran in series, and each held 12 CPUs, of which pytest used four. Now pytest has one worker for each of its 12 CPUs, and one other timed stage runs beside it on six.
With nine workers on nine CPUs, at a load average of about 90, its 824 tests took 7:45, and the two that failed did so for faults in the product. Each stage is killed after 45 minutes on 32 CPUs, or proportionally later on fewer.

One run of fddc313d, from a fresh clone with an empty compiler cache on 32 EPYC cores, took **18:45** and 457 CPU-minutes; other tests used six of the cores for its first six minutes. pytest took 5:49.
ASan is the largest part, with 69 CPU-minutes to build and 122 to run. The earlier scheduler was not timed on this machine, so its share of the gain against 34 minutes is unknown.

The planted bug `gather_drops_deduplication` is the fragile one. After changes of timing, its first failing seed was 1637, and that search took 31 CPU-minutes.

Running the untimed stages with `SCHED_IDLE` on the reserved CPUs was considered and not built: a starved process that holds a file system lock could stall a timed test's syncs.

## The real server under sanitizers

At 2743dde7, `test_http.py`, `test_gateway.py`, `test_gateway_security.py` and `test_queries.py` ran once against an ASan with UBSan build of `rpstore`, and once against a TSan build, through `RPSTORE_BINARY`. Leak detection was off.
Neither printed a report. Of 125 tests, 123 passed and one was an expected failure. `test_gateway_keeps_its_memory_limit_over_different_large_queries` failed in both: two or three of its four queries got 429 instead of 400, probably since the slower build outlasts their wait for memory.
