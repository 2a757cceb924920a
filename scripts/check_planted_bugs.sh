#!/bin/bash
# Checks that the simulator detects every planted bug, or the bugs named as arguments.
# Usage: check_planted_bugs.sh [--update-seeds] [NAME...]
#
# The seed in planted_bug_seeds.txt is tried first. If it passes, as it may after any change of
# timing, SEED_COUNT seeds are searched, JOBS at a time. --update-seeds records the seeds found.
# A third column names the simulator's profile, if that is not the default.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh release rpstore_planted_simulator

export seeds_path=scripts/planted_bug_seeds.txt should_update_seeds=false
if [[ ${1:-} == --update-seeds ]]; then
  should_update_seeds=true
  shift
fi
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
  local bug=$1 simulator=build/release/rpstore_planted_simulator output failure seed profile
  read -r seed profile <<<"$(sed -n "s/^$bug //p" "$seeds_path")"
  simulator+=" --profile ${profile:-mixed}"
  if output=$(RPSTORE_PLANTED_BUG=$bug $simulator --first-seed "${seed:-1}" --seed-count 1 2>&1) &&
    output=$(RPSTORE_PLANTED_BUG=$bug $simulator --seed-count "$seed_count" \
      --jobs "$jobs_per_bug" --max-failures 1 2>&1); then
    echo "MISSED $bug: $seed_count seeds passed"
    return 1
  fi
  failure=$(grep -a -m 1 '^seed [0-9]* FAILED' <<<"$output") || {
    echo "FAILED $bug: the simulator reported no seed: $output"
    return 1
  }
  # The failure counts only if the same seed passes without the bug.
  seed=$(cut -d ' ' -f 2 <<<"$failure")
  if ! $simulator --seed "$seed" >/dev/null; then
    echo "INCONCLUSIVE $bug: fails without the bug too: ${failure:0:160}"
    return 1
  fi
  echo "caught $bug: ${failure:0:160}"
  if $should_update_seeds; then
    flock scripts sh -c "sed -i '/^$bug /d' $seeds_path && echo $bug $seed $profile >>$seeds_path &&
      LC_ALL=C sort -o $seeds_path $seeds_path"
  fi
}
export -f check_bug

printf '%s\n' "${bugs[@]}" | xargs -n 1 -P "$parallel_bug_count" bash -c 'check_bug "$1"' check_bug
echo "caught all ${#bugs[@]} planted bugs"
