#!/usr/bin/env bash
# Runs the load from which the compiler's profile comes, without and with TLS.
# Usage: run_training.sh PROGRAM. RPSTORE_TRAINING_PORT is the first of five loopback ports.
# No benchmark may use these options, or its figures would be tuned to it.
set -euo pipefail

program=$(realpath "$1")
first_port=${RPSTORE_TRAINING_PORT:-7600}
node_count=5
directory=$(mktemp -d "${TMPDIR:-/var/tmp}/rpstore-training.XXXXXX")
export RPSTORE_SEEDS=127.0.0.1:$first_port RPSTORE_CLUSTER_FILE=none
unset RPSTORE_TLS_DIR RPSTORE_CLUSTER_ID

# A node writes its profile when it exits.
stop_nodes() {
  jobs -pr | xargs -r kill
  wait
}
trap 'stop_nodes; rm -rf "$directory"' EXIT

# Takes a new directory and further options of the nodes. Each node listens before the next one
# starts, so that nothing is sent to another program that has one of the ports.
start_nodes() {
  local cluster_directory=$1 index node
  shift
  mkdir "$cluster_directory"
  for ((index = 0; index < node_count; ++index)); do
    node=$cluster_directory/node$index
    "$program" server --data-dir "$node" --runtime-dir "$node.runtime" --pid-file "$node.pid" \
      --listen "127.0.0.1:$((first_port + index))" --join "$RPSTORE_SEEDS" --memory-limit 512MiB \
      "$@" >"$node.log" 2>&1 &
    until [[ -s $node.pid ]]; do
      kill -0 $! 2>/dev/null || { cat "$node.log" >&2 && return 1; }
      sleep 0.1
    done
  done
}

# The long timeout is for a busy build machine.
run_bench() {
  "$program" bench "$@" --timeout 1m >"$directory/bench.log" 2>&1 ||
    { cat "$directory/bench.log" >&2 && return 1; }
}

run_load() {
  "$program" init --bucket-capacity 4MiB >/dev/null
  run_bench --seed 1 --routes 3000 --history-span 2h --preload 600000 --preload-timeout 2m \
    --insert-rate 12000 --writers 400 --scan-rate 120 --warmup 0s --duration 8s
  run_bench --seed 2 --routes 300 --preload 0 --batch 30 --insert-rate 90000 --writers 24 \
    --scan-rate 40 --warmup 0s --duration 6s
  run_bench mixed --seed 3 --history "$directory/history" --rate 3000 --duration 2s
}

start_nodes "$directory/plain"
run_load
stop_nodes

"$program" cert create-ca --ca-dir "$directory/ca" >/dev/null
for role in node admin; do
  "$program" cert issue --ca-dir "$directory/ca" --role $role --out "$directory/$role" >/dev/null
done
start_nodes "$directory/tls" --tls-dir "$directory/node"
export RPSTORE_TLS_DIR=$directory/admin
run_load
