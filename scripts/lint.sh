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

run_clang_tidy() {
  scripts/build.sh lint rpstore_generated_headers rpstore_clang_tidy_plugin || return
  list_files '\.cc$' "$@" |
    xargs -r -n 1 -P "${JOBS:-$(nproc)}" clang-tidy --quiet -p build/lint \
      --load=build/lint/scripts/clang_tidy/librpstore_clang_tidy_plugin.so \
      --checks=rpstore-project-scope 2>&1 |
    { grep -v ' warnings\? generated\.$' || true; }
}

status=0
list_files '\.(cc|h)$' "$@" | xargs -r clang-format --dry-run --Werror || status=1
list_files '\.pyi?$' "$@" | xargs -r /usr/bin/python3 -m flake8 || status=1
list_files '^(?!tests/).*\.pyi?$' "$@" | xargs -r /usr/bin/python3 -m mypy || status=1
run_clang_tidy "$@" || status=1
exit "$status"
