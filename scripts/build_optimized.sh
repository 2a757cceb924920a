#!/usr/bin/env bash
# Builds targets in build/optimized with profile-guided and link-time optimization.
# Usage: build_optimized.sh [TARGET...]; the default is the program and the C++ library.
set -euo pipefail
cd "$(dirname "$0")/.."
(($# > 0)) || set -- rpstore rpstore_shared

scripts/build.sh instrumented rpstore
find build/instrumented -name '*.gcda' -delete
scripts/run_training.sh build/instrumented/rpstore

# GCC reads an object's profile from beside it, and Ninja does not know of that dependency.
rm -rf build/optimized
mkdir build/optimized
(cd build/instrumented && find . -name '*.gcda' -exec cp --parents -t ../optimized {} +)
scripts/build.sh optimized "$@"
