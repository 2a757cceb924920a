#!/usr/bin/env bash
# Builds a CMake preset and runs its tests. Usage: run_ctest.sh PRESET [SUITE...]
# A SUITE is a name passed to rpstore_add_test. The default is every target and test.
set -euo pipefail
cd "$(dirname "$0")/.."

preset=$1
shift
build_options=()
test_options=()
if (($# > 0)); then
  build_options=(--target "${@/%/_test}")
  test_options=(--label-regex "^($(IFS='|' && echo "$*"))$")
fi
cmake --preset "$preset" --log-level=WARNING
cmake --build "build/$preset" "${build_options[@]}"
ctest --test-dir "build/$preset" --parallel "$(nproc)" --output-on-failure --no-tests=error \
  "${test_options[@]}" | grep --line-buffered -vE '^ +Start +[0-9]+:| Passed +[0-9.]+ sec$'
