#!/bin/bash
# Checks every Spin model in this directory, or the models given as arguments, exhaustively.
#
# A comment line "mutant: NAME" declares a macro that removes one rule. The model must pass with all
# of them defined as 0, and must violate an assertion with any one of them defined as 1.
set -euo pipefail

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export work_directory

list_mutants() { sed -n 's/.*\bmutant: \([A-Z_0-9]*\).*/\1/p' "$1"; }

# Arguments: the model's path, and the enabled mutant or "none".
check_variant() {
  local model=$1 enabled=$2 definitions=() mutant report
  for mutant in $(list_mutants "$model"); do
    definitions+=("-D$mutant=$([[ $mutant == "$enabled" ]] && echo 1 || echo 0)")
  done
  cd "$(mktemp -d -p "$work_directory")"
  # A mutant fails within a short search, so its compilation time dominates.
  local optimization=-O0 expected='assertion violated'
  if [[ $enabled == none ]]; then optimization=-O2 expected='errors: 0'; fi
  report=$(spin "${definitions[@]}" -a "$model" && gcc -w $optimization -DSAFETY -o pan pan.c &&
    ./pan -n -m1000000 -w24)
  if [[ $report != *"$expected"* || $report =~ depth\ too\ small|out\ of\ memory ]]; then
    printf 'FAILED: %s, mutant %s: expected "%s"\n%s\n' "$model" "$enabled" "$expected" "$report"
    return 1
  fi
  echo "ok: ${model##*/}, mutant $enabled: $expected, $(grep -o '[0-9.e+]* states, stored' <<<"$report")"
}
export -f list_mutants check_variant

(($# > 0)) || set -- "$(dirname "$0")"/*.pml
for model in "$@"; do
  for mutant in none $(list_mutants "$model"); do printf '%s\0' "$(realpath "$model")" "$mutant"; done
done | xargs -0 -n 2 -P "${JOBS:-$(nproc)}" bash -c 'check_variant "$@"' check_variant
