#!/usr/bin/env bash
# Runs the tests of a CMake preset that is built. Usage: run_ctest.sh PRESET [CTEST_OPTION...]
# JOBS limits the parallel tests.
set -euo pipefail
cd "$(dirname "$0")/.."

preset=$1
shift
ctest --test-dir "build/$preset" --parallel "${JOBS:-$(nproc)}" --output-on-failure \
  --no-tests=error --no-label-summary "$@" |
  grep --line-buffered -vE '^ +Start +[0-9]+:| Passed +[0-9]\.[0-9]+ sec$'
