#!/usr/bin/env bash
# Installs and builds what the comparison with other databases needs, then runs it.
# Requires micromamba. The arguments are those of bench/compare_peers.py.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
programs=$root/build/peers

{
  make -C "$root"
  "$root/scripts/install_packages.sh" "$root/bench/peers/packages.txt"
  cmake -S "$root" --preset release -DRPSTORE_PEERS=ON --log-level=WARNING
  cmake --build "$root/build/release" --target peer_bench
  for package in postgresql=18 mongodb=8; do
    environment=$programs/${package%=*}
    [[ -d $environment/bin ]] || micromamba create -qy -p "$environment" -c conda-forge "$package"
  done
} >&2
exec /usr/bin/python3 "$root/bench/compare_peers.py" --programs "$programs" "$@"
