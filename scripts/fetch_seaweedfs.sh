#!/usr/bin/env bash
# Installs SeaweedFS, the S3 server of the tests, in the given directory. Debian has no package of
# it. Without micromamba, nothing is installed and those tests are skipped.
set -euo pipefail

if ! command -v micromamba >/dev/null; then
  echo "micromamba is not installed, so the S3 tests will be skipped"
  exit 0
fi
micromamba create --quiet --yes --prefix "$(realpath --canonicalize-missing "$1")" \
  --override-channels --channel conda-forge seaweedfs=4
