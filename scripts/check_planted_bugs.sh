#!/bin/bash
# Checks that the simulator detects every planted bug, or the bugs named as arguments.
set -euo pipefail
cd "$(dirname "$0")/.."

cmake --preset planted >/dev/null
cmake --build build/planted --target rpstore_simulator >/dev/null

bugs=("$@")
if ((${#bugs[@]} == 0)); then
  mapfile -t bugs < <(grep -rhoP 'IsBugPlanted\("\K[a-z_]+' src | sort -u)
fi

seed_count=${SEED_COUNT:-5000}
missed_count=0
for bug in "${bugs[@]}"; do
  if output=$(RPSTORE_PLANTED_BUG=$bug build/planted/rpstore_simulator \
    --seed-count "$seed_count" --jobs "${JOBS:-$(nproc)}" --max-failures 1 2>&1); then
    echo "MISSED $bug: $seed_count seeds passed"
    missed_count=$((missed_count + 1))
    continue
  fi
  failure=$(grep -a -m 1 '^seed [0-9]* FAILED' <<<"$output")
  # The failure counts only if the same seed passes without the bug.
  if build/planted/rpstore_simulator --seed "$(cut -d ' ' -f 2 <<<"$failure")" >/dev/null; then
    echo "caught $bug: ${failure:0:160}"
  else
    echo "INCONCLUSIVE $bug: fails without the bug too: ${failure:0:160}"
    missed_count=$((missed_count + 1))
  fi
done
((missed_count == 0))
