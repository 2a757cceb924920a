# Entry points. Each installs the Debian packages that it needs.

PYTHON := /usr/bin/python3

# The stages of scripts/stages.py that each check needs.
STAGES_test-unit := unit unit-threads
STAGES_test-cluster := cluster
STAGES_test-sanitizers := asan-long asan asan-threads tsan
STAGES_test-fuzzers := fuzzers
STAGES_test-models := models
STAGES_test-planted-bugs := planted-bugs
TESTS := test-unit test-cluster test-sanitizers test-fuzzers test-models test-planted-bugs
STAGES_test := $(foreach goal,$(TESTS),$(STAGES_$(goal)))
STAGES_lint := lint

# The build that `make deb` packages. The tests package build/release, which they have built anyway.
DEB_BUILD := build/optimized

.PHONY: all optimized demo test $(TESTS) lint run-stages format clean deb wheel \
        build-packages test-packages
.NOTPARALLEL:

all: build-packages
	cmake --preset release --log-level=WARNING
	cmake --build build/release --target rpstore

demo: all
	scripts/demo.sh

optimized: build-packages
	scripts/build_optimized.sh

deb: optimized test-packages
	rm -f dist/rpstore_*.deb
	cpack --config $(DEB_BUILD)/CPackConfig.cmake

wheel: test-packages
	rm -f dist/rpstore-*.whl
	$(PYTHON) -m pip wheel --quiet --no-build-isolation --no-deps --wheel-dir dist .

build/seaweedfs:
	scripts/fetch_seaweedfs.sh $@

build/promtool:
	scripts/fetch_promtool.sh $@

# All checks of one command line, such as `make test lint`, share one run, so their stages overlap.
test $(TESTS) lint: run-stages
	@:

run-stages: test-packages
	scripts/run_stages.py $(foreach goal,$(MAKECMDGOALS),$(STAGES_$(goal)))

format: test-packages
	git ls-files '*.cc' '*.h' | xargs clang-format -i

clean:
	rm -rf build dist

build-packages:
	@scripts/install_packages.sh scripts/build_packages.txt

test-packages:
	@scripts/install_packages.sh scripts/build_packages.txt scripts/test_packages.txt
