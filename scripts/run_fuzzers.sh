#!/usr/bin/env bash
# Builds the libFuzzer targets and runs each for SECONDS. Usage: run_fuzzers.sh [SECONDS]
# Corpora, logs and failing inputs are kept in build/fuzz/corpus. JOBS limits the parallel fuzzers.
set -euo pipefail
cd "$(dirname "$0")/.."

export seconds=${1:-5} corpus=build/fuzz/corpus

run_fuzzer() {
  local name
  name=$(basename "$1" _fuzzer)
  if ! "$1" -max_total_time="$seconds" -max_len=8192 -artifact_prefix="$corpus/$name-" \
      "$corpus/$name" >"$corpus/$name.log" 2>&1; then
    printf 'FAILED %s:\n%s\n' "$name" "$(tail -n 60 "$corpus/$name.log")"
    return 1
  fi
  echo "$name: $(tail -n 1 "$corpus/$name.log")"
}
export -f run_fuzzer

scripts/build.sh fuzz fuzzers
build/fuzz/write_fuzz_corpus "$corpus"
printf '%s\n' build/fuzz/*_fuzzer |
  xargs -n 1 -P "${JOBS:-$(nproc)}" bash -c 'run_fuzzer "$1"' run_fuzzer
