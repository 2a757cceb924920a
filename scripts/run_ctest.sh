#!/usr/bin/env bash
# Builds a CMake preset and runs its tests. Usage: run_ctest.sh PRESET [CTEST_ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

preset=$1
shift
cmake --preset "$preset" --log-level=WARNING
cmake --build "build/$preset"
ctest --test-dir "build/$preset" --parallel "$(nproc)" --output-on-failure --no-tests=error "$@" |
  grep -vE '^ +Start +[0-9]+:| Passed +[0-9.]+ sec$'
