#!/usr/bin/env bash
# Builds the libFuzzer targets and runs each for SECONDS. Usage: run_fuzzers.sh [SECONDS]
# Corpora, logs and failing inputs are kept in build/fuzz/corpus.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=${1:-5}
corpus=build/fuzz/corpus
cmake --preset fuzz --log-level=WARNING
cmake --build build/fuzz --target fuzzers
build/fuzz/write_fuzz_corpus "$corpus"
for fuzzer in build/fuzz/*_fuzzer; do
  name=$(basename "$fuzzer" _fuzzer)
  if ! "$fuzzer" -max_total_time="$seconds" -max_len=8192 -artifact_prefix="$corpus/$name-" \
      "$corpus/$name" >"$corpus/$name.log" 2>&1; then
    tail -n 60 "$corpus/$name.log"
    exit 1
  fi
  echo "$name: $(tail -n 1 "$corpus/$name.log")"
done
