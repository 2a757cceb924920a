"""The stages of `make test` and `make lint`. run_stages.py schedules them."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Stage:
    name: str
    command: str  # For a shell in the repository's root. JOBS is the number of CPUs to use.
    dependencies: tuple[str, ...] = ()
    # If the result depends on real time: the share of the CPUs that no other stage may use.
    reserved_share: float = 0
    # A long chain of stages waits for this one, so it gets the CPU before the others.
    is_critical: bool = False
    # On 32 CPUs. It grows in proportion on fewer.
    timeout_minutes: float = 45

    @property
    def is_timed(self) -> bool:
        return self.reserved_share > 0


_CLUSTER_SHARE = 6 / 16
_SMALL_SHARE = 3 / 16
# The cluster tests and one other timed stage.
MAX_RESERVED_SHARE = _CLUSTER_SHARE + _SMALL_SHARE

# These suites use threads and real clocks. The others run on the simulated runtime.
_THREADED_SUITES = ("runtime", "client", "transfer", "workload")
_THREADED_LABELS = f"'^({'|'.join(_THREADED_SUITES)})$'"
_THREADED_OR_LONG_LABELS = f"'^({'|'.join(_THREADED_SUITES)}|long)$'"

# Of the stages whose dependencies have passed, the first in this list starts first. Builds
# precede tests, so that no timed stage starts late, and the last stages consist of short jobs.
STAGES = (
    Stage("programs",
          "scripts/build.sh release rpstore rpstore_shared _native client_benchmark"
          " faulty_scan_node tcp_floor", is_critical=True),
    Stage("packages",
          "make --silent --assume-old=optimized DEB_BUILD=build/release deb wheel build/promtool"
          " build/seaweedfs",
          ("programs",), is_critical=True),
    Stage("previous-release", "scripts/build_previous_release.sh", is_critical=True),
    Stage("cluster",
          "/usr/bin/python3 -m pytest -q -n $((JOBS < 3 ? 1 : JOBS)) --dist loadgroup"
          " --durations 10 tests",
          ("packages", "previous-release"), reserved_share=_CLUSTER_SHARE),
    Stage("asan-build", "scripts/build.sh asan rpstore_test_programs", is_critical=True),
    Stage("asan-long", "scripts/run_ctest.sh asan --label-regex '^long$'", ("asan-build",),
          is_critical=True),
    Stage("unit-build", "scripts/build.sh release all rpstore_planted_simulator", ("programs",)),
    Stage("asan", f"scripts/run_ctest.sh asan --label-exclude {_THREADED_OR_LONG_LABELS}",
          ("asan-build",)),
    Stage("tsan-build",
          "scripts/build.sh tsan " + " ".join(f"{suite}_test" for suite in _THREADED_SUITES)),
    Stage("fuzzers-build", "scripts/build.sh fuzz fuzzers"),
    Stage("unit", f"scripts/run_ctest.sh release --label-exclude {_THREADED_LABELS}",
          ("unit-build",)),
    Stage("planted-bugs", "scripts/check_planted_bugs.sh", ("unit-build",)),
    Stage("models", "spec/run.sh"),
    Stage("lint", "scripts/lint.sh"),
    Stage("unit-threads", f"scripts/run_ctest.sh release --label-regex {_THREADED_LABELS}",
          ("unit-build",), reserved_share=_SMALL_SHARE),
    Stage("asan-threads", f"scripts/run_ctest.sh asan --label-regex {_THREADED_LABELS}",
          ("asan-build",), reserved_share=_SMALL_SHARE),
    Stage("tsan", f"scripts/run_ctest.sh tsan --label-regex {_THREADED_LABELS}",
          ("tsan-build",), reserved_share=_SMALL_SHARE),
    Stage("fuzzers", "scripts/run_fuzzers.sh", ("fuzzers-build",), reserved_share=_SMALL_SHARE),
)
