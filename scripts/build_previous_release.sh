#!/usr/bin/env bash
# Builds the program of the previous release from this repository's history, as
# build/previous-release/rpstore, for tests/cluster/test_rolling_upgrade.py. Does nothing if that
# file is current, or if RPSTORE_PREVIOUS_BINARY names another.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=ecc7b22a5419671e054d0ab916e396c10c6e79d3 # 0.7.0
directory=build/previous-release
stamp_path=$directory/commit

if [[ -n ${RPSTORE_PREVIOUS_BINARY:-} ]]; then exit 0; fi
if [[ -x $directory/rpstore && -f $stamp_path && $(<"$stamp_path") == "$commit" ]]; then exit 0; fi
if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
  echo "The upgrade tests need commit $commit, which is not in this copy's history." \
    "Run \`git fetch --unshallow\` in a clone, or set RPSTORE_PREVIOUS_BINARY to the" \
    "rpstore program of that commit." >&2
  exit 1
fi

rm -rf "$directory"
mkdir -p "$directory/source"
git archive "$commit" | tar --extract --directory "$directory/source"
cmake -S "$directory/source" --preset release -DRPSTORE_TESTS=OFF --log-level=WARNING >/dev/null
cmake --build "$directory/source/build/release" --parallel "${JOBS:-$(nproc)}" --target rpstore \
  -- --quiet
mv "$directory/source/build/release/rpstore" "$directory/rpstore"
rm -rf "$directory/source"
echo "$commit" >"$stamp_path"
