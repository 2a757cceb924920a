#!/usr/bin/env bash
# Measures addressing, placement and the cost per node (see journal/scale-runs.md) with 600
# and 1,000 processes. It needs 32 cores and 80 GiB of memory.
# Usage: scale.sh [DIRECTORY [PART...]]
#   DIRECTORY  The default is tmpfs, since one disk cannot sync for 600 nodes.
#   PART       requests (4 minutes), wide (8), tails (5), large (3), size (1), variants (1),
#              disk (6) or stale (200 million records). The default is all.
set -u
cd "$(dirname "$0")" || exit
directory=${1:-/dev/shm}
parts=("${@:2}")
((${#parts[@]} > 0)) || parts=(requests wide tails large size variants disk stale)
node_count=${NODE_COUNT:-600}
exit_status=0

run_script() {
  echo "# $(date +%T) $*"
  "./$1" --directory "$directory" "${@:2}" || exit_status=1
}

# Prints the figure that suits NODE_COUNT nodes as $1 does 600.
scale_figure() { echo $(($1 * node_count / 600)); }

addressing=(addressing.py --nodes "$node_count" --clients "$(scale_figure 5000)" --settle-seconds 3)
small=("${addressing[@]}" --capacities 32KiB)

for part in "${parts[@]}"; do
  case $part in
    requests)
      run_script "${small[@]}" --scenarios new-clients held-writes stale-clients \
        --burst-seconds 1 1 1 --held-write-rate "$(scale_figure 6000)" \
        --held-write-seconds 30 --splits 2000 20000
      ;;
    wide)
      run_script "${small[@]}" --scenarios wide-scan --repetitions 3 --seconds 19 \
        --wide-scan-rate "$(scale_figure 20)"
      ;;
    tails)
      run_script "${small[@]}" --scenarios hot-tail --repetitions 2 --seconds 10
      ;;
    large)
      run_script "${addressing[@]}" --capacities 32MiB --burst-seconds 1 \
        --scenarios hot-tail new-clients
      ;;
    size)
      run_script placement.py --nodes "$(scale_figure 1000)" --idle-seconds 12 --seconds 16 \
        --sample-seconds 2 --insert-rate "$(scale_figure 8000)" --writers 16 --scan-rate 50
      ;;
    variants)
      run_script "${small[@]}" --placements scatter --scenarios variants --seconds 6
      ;;
    disk)
      run_script placement.py --nodes "$node_count" --idle-seconds 3 --seconds 330 \
        --sample-seconds 2 --insert-rate "$(scale_figure 20000)" --writers 20 --scan-rate 20 \
        --set bucket-capacity 32KiB
      ;;
    stale)
      run_script "${addressing[@]}" --capacities 32MiB --scenarios stale-clients --splits 2000 \
        --buffer-memory 32MiB --growth-threads 4 --placements balanced scatter
      ;;
    *)
      echo "unknown part '$part'; the head of $0 lists them" >&2
      exit 2
      ;;
  esac
done
exit $exit_status
