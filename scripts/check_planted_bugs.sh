#!/bin/bash
# Checks that the simulator detects every planted bug, or the bugs named as arguments.
# SEED_COUNT limits the search for each, and JOBS the parallel seeds.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh release rpstore_planted_simulator

bugs=("$@")
if ((${#bugs[@]} == 0)); then
  mapfile -t bugs < <(grep -rhoP 'IsBugPlanted\("\K[a-z_]+' src | sort -u)
fi

# Most bugs fail within ten seeds, so a wider search of one bug would mostly run needless seeds.
job_count=${JOBS:-$(nproc)}
parallel_bug_count=$(((job_count + 3) / 4))
parallel_bug_count=$((parallel_bug_count < ${#bugs[@]} ? parallel_bug_count : ${#bugs[@]}))
export jobs_per_bug=$((job_count / parallel_bug_count)) seed_count=${SEED_COUNT:-5000}

check_bug() {
  local bug=$1 simulator=build/release/rpstore_planted_simulator output failure
  if output=$(RPSTORE_PLANTED_BUG=$bug $simulator --seed-count "$seed_count" \
    --jobs "$jobs_per_bug" --max-failures 1 2>&1); then
    echo "MISSED $bug: $seed_count seeds passed"
    return 1
  fi
  failure=$(grep -a -m 1 '^seed [0-9]* FAILED' <<<"$output") || {
    echo "FAILED $bug: the simulator reported no seed: $output"
    return 1
  }
  # The failure counts only if the same seed passes without the bug.
  if ! $simulator --seed "$(cut -d ' ' -f 2 <<<"$failure")" >/dev/null; then
    echo "INCONCLUSIVE $bug: fails without the bug too: ${failure:0:160}"
    return 1
  fi
  echo "caught $bug: ${failure:0:160}"
}
export -f check_bug

printf '%s\n' "${bugs[@]}" | xargs -n 1 -P "$parallel_bug_count" bash -c 'check_bug "$1"' check_bug
echo "caught all ${#bugs[@]} planted bugs"
