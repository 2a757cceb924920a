#!/usr/bin/env bash
# Measures the scenarios of docs/addressing.md and docs/scaling.md with 600 and 1,000 processes.
# It takes about 20 minutes on 32 cores, and needs 50 GiB of memory.
# Usage: scale.sh [DIRECTORY]; the default is tmpfs, since one disk cannot sync for 600 nodes.
set -u
cd "$(dirname "$0")"
directory=${1:-/dev/shm}
exit_status=0

run_script() {
  echo "# $(date +%T) $*"
  "./$1" --directory "$directory" "${@:2}" || exit_status=1
}

addressing=(addressing.py --nodes 600 --settle-seconds 2 --burst-seconds 1 1)
run_script "${addressing[@]}" --capacities 32KiB --splits 2000 20000 \
  --scenarios hot-tail new-clients wide-scan stale-clients held-writes
run_script "${addressing[@]}" --capacities 32MiB --scenarios hot-tail new-clients stale-clients
run_script placement.py --nodes 1000 --idle-seconds 15 --seconds 24 \
  --insert-rate 8000 --writers 20 --scan-rate 50
run_script addressing.py --nodes 600 --placements scatter --capacities 32KiB --scenarios variants
run_script placement.py --nodes 600 --idle-seconds 10 --seconds 400 --sample-seconds 10 \
  --insert-rate 18000 --writers 20 --scan-rate 20 --set bucket-capacity 32KiB
exit $exit_status
