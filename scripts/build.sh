#!/usr/bin/env bash
# Configures a CMake preset and builds targets of it. Usage: build.sh PRESET [TARGET...]
# Concurrent calls for one preset run in turn. JOBS limits the parallel compilers.
set -euo pipefail
cd "$(dirname "$0")/.."

preset=$1
shift
mkdir -p build
exec {lock}>"build/$preset.lock"
flock "$lock"
cmake --preset "$preset" --log-level=WARNING >/dev/null
cmake --build "build/$preset" --parallel "${JOBS:-$(nproc)}" --target "${@:-all}" -- --quiet -k 0
# CTest lists the tests of a changed program at its next run, which two runs must not do at once.
ctest --test-dir "build/$preset" --show-only >/dev/null
