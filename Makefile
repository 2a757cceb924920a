# Entry points. Each installs the Debian packages that it needs.

PYTHON := /usr/bin/python3
JOBS := $(shell nproc)

.PHONY: all demo test test-unit test-cluster test-sanitizers test-fuzzers lint format clean \
        deb wheel test-models test-planted-bugs build-packages test-packages
.NOTPARALLEL:

all: build-packages
	cmake --preset release --log-level=WARNING
	cmake --build build/release --target rpstore

demo: all
	scripts/demo.sh

deb: all test-packages
	cmake --build build/release --target rpstore_shared
	rm -f dist/rpstore_*.deb
	cpack --config build/release/CPackConfig.cmake

wheel: test-packages
	rm -f dist/rpstore-*.whl
	$(PYTHON) -m pip wheel --quiet --no-build-isolation --no-deps --wheel-dir dist .

test: test-unit test-cluster test-sanitizers test-fuzzers test-models test-planted-bugs

test-unit: test-packages
	scripts/run_ctest.sh release

build/promtool:
	scripts/fetch_promtool.sh $@

test-cluster: deb wheel build/promtool
	cmake --build build/release --target client_benchmark faulty_scan_node tcp_floor
	$(PYTHON) -m pytest -q -n $$(( ($(JOBS) + 7) / 8 )) tests

# TSan covers the suites whose code uses threads; the others run on the simulated runtime.
test-sanitizers: test-packages
	scripts/run_ctest.sh asan
	scripts/run_ctest.sh tsan runtime client transfer workload

test-fuzzers: test-packages
	scripts/run_fuzzers.sh

test-models: test-packages
	spec/run.sh

test-planted-bugs: test-packages
	scripts/check_planted_bugs.sh

lint: test-packages
	scripts/lint.sh

format: test-packages
	git ls-files '*.cc' '*.h' | xargs clang-format -i

clean:
	rm -rf build dist

build-packages:
	@scripts/install_packages.sh scripts/build_packages.txt

test-packages:
	@scripts/install_packages.sh scripts/build_packages.txt scripts/test_packages.txt
