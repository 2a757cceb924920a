#!/usr/bin/env bash
# Builds targets in build/optimized with profile-guided and link-time optimization.
# Usage: build_optimized.sh [TARGET...]; the default is the program and the C++ library.
set -euo pipefail
cd "$(dirname "$0")/.."
(($# > 0)) || set -- rpstore rpstore_shared

rm -rf build/optimized
cmake --preset instrumented --log-level=WARNING >/dev/null
cmake --build build/optimized --parallel "${JOBS:-$(nproc)}" --target rpstore -- --quiet
# If a later step fails, no benchmark may take this program for the optimized one.
mv build/optimized/rpstore build/optimized/rpstore-instrumented
# The profile of each object file is written beside it, where the second build reads it.
scripts/run_training.sh build/optimized/rpstore-instrumented
scripts/build.sh optimized "$@"
