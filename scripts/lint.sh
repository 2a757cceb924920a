#!/usr/bin/env bash
# Runs clang-format and clang-tidy on C++, flake8 on Python, and mypy on Python outside tests/.
# Usage: lint.sh [PATH...]; the default is the whole repository.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() {
  local pattern=$1
  shift
  git ls-files --cached --others --exclude-standard -- "$@" | { grep -P "$pattern" || true; }
}

list_files '\.(cc|h)$' "$@" | xargs -r clang-format --dry-run --Werror
list_files '\.pyi?$' "$@" | xargs -r /usr/bin/python3 -m flake8
list_files '^(?!tests/).*\.pyi?$' "$@" | xargs -r /usr/bin/python3 -m mypy

cmake --preset lint --log-level=WARNING >/dev/null
cmake --build build/lint --target rpstore_generated_headers
list_files '\.cc$' "$@" |
  xargs -r -n 1 -P "$(nproc)" clang-tidy --quiet -p build/lint 2>&1 |
  { grep -v ' warnings\? generated\.$' || true; }
