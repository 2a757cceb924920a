#!/usr/bin/env bash
# Audits real processes under faults. Requires `make all wheel`; --help lists the options.
set -euo pipefail
cd "$(dirname "$0")/../.."
PYTHONPATH="$PWD/bench:$PWD/tests" exec /usr/bin/python3 -m audit.runner "$@"
