#!/usr/bin/env bash
# Starts a local cluster, loads parcel scans, and answers a dispatcher's query under insert load,
# before and after a node is killed. Everything is deleted at the end.
# Environment: RPSTORE_BINARY, RPSTORE_DEMO_PORT (the first of five), RPSTORE_DEMO_RECORDS.
set -euo pipefail

binary=${RPSTORE_BINARY-$(dirname "$0")/../build/release/rpstore}
first_port=${RPSTORE_DEMO_PORT-7500}
record_count=${RPSTORE_DEMO_RECORDS-2000000}
: "${binary:?RPSTORE_BINARY is empty}" "${first_port:?RPSTORE_DEMO_PORT is empty}" \
  "${record_count:?RPSTORE_DEMO_RECORDS is empty}"
insert_rate=5000
directory=$(mktemp -d "${TMPDIR:-/var/tmp}/rpstore-demo.XXXXXX")
export RPSTORE_SEEDS=127.0.0.1:$first_port,127.0.0.1:$((first_port + 1))
unset RPSTORE_TLS_DIR RPSTORE_CLUSTER_ID

clean_up() {
  jobs -pr | xargs -r kill
  "$binary" local stop --dir "$directory/cluster" >/dev/null || true
  rm -rf "$directory"
}
trap clean_up EXIT

print_heading() {
  printf '\n== %s\n' "$1"
}

# Prints an rpstore command line and runs it.
run_rpstore() {
  echo "\$ rpstore ${*//$directory\//}" >&2
  "$binary" "$@"
}

# Yesterday, because late uploads can still change the last four hours.
day=$(date -u -d yesterday +%F)
scan_route() {
  run_rpstore scan --route R17 --since "${day}T06:00Z" --until "${day}T09:00Z" --stats
}

print_heading "Start five nodes. The file is one empty bucket."
run_rpstore local start --nodes 5 --dir "$directory/cluster" --port "$first_port" \
  --bucket-capacity 1MiB --placement scatter

print_heading "Load $record_count parcel scans: two days on 1,000 routes. Full buckets split and move."
run_rpstore bench --preload "$record_count" --history-span 48h --route-prefix R \
  --insert-rate $insert_rate --duration 0s --json "$directory/load.json" | grep '^preload'
run_rpstore status

print_heading "Start $insert_rate inserts/s and 50 checked scans/s in the background."
"$binary" bench --resume "$directory/load.json" --insert-rate $insert_rate --scan-rate 50 \
  --warmup 2s --duration 15s >"$directory/bench.txt" &
bench_pid=$!
sleep 5

print_heading "Ask for every scan on route R17 between 06:00 and 09:00."
scan_route >"$directory/before.txt"
sed -n '1,4p; 5s/.*/.../p; $p' "$directory/before.txt" | cut -c1-110

leader=$("$binary" locate "R17/${day}T06:00" --json | grep -oE '127\.0\.0\.1:[0-9]+' | sed -n 1p)
print_heading "Kill $leader, the leader for those records, and ask again."
kill -KILL "$(cat "$directory/cluster/node$((${leader#*:} - first_port)).pid")"
scan_route >"$directory/after.txt"
cmp "$directory/before.txt" "$directory/after.txt"
echo "The two answers are identical: $(grep -c '^R17/' "$directory/after.txt") records."

print_heading "Import a CSV file and scan it back, with that node still down."
tee "$directory/scans.csv" <<'CSV'
route,time,parcel,event
Ferry,2027-01-08T07:40:00Z,P1002,loaded
Ferry,2027-01-08T06:15:00Z,P1001,"sorted, fragile"
CSV
run_rpstore import "$directory/scans.csv" --route-column route --time-column time --id-column parcel
run_rpstore scan --route Ferry

print_heading "Latency of the background load, including the kill."
bench_status=0
wait $bench_pid || bench_status=$?
cat "$directory/bench.txt"
exit $bench_status
