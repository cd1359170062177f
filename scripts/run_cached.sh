#!/usr/bin/env bash
# run_cached.sh PROGRAM [ARGUMENT...]: runs a test program, unless it has passed with exactly the same inputs and
# has never failed with them. The inputs are the program, its arguments, the GTEST_ variables, and the stored
# clusters and SQL scripts that test programs read. scripts/test.sh sets TUSKER_PASS_CACHE to a directory for
# today, this system and these settings. Without it, the program always runs.
set -euo pipefail
[[ -n ${TUSKER_PASS_CACHE:-} ]] || exec "$@"

tests_directory=$(dirname "$0")/../tests
digest=$({
  sha256sum <"$1"
  printf '%s\n' "${@:2}"
  env | sed -n '/^GTEST_/p' | sort
  (cd "$tests_directory" && sha256sum formats/*.tar.xz differential/scripts/*.sql)
} | sha256sum)
entry=$TUSKER_PASS_CACHE/${digest%% *}
if [[ -f $entry.passed && ! -f $entry.failed ]]; then
  echo "has passed with the same inputs"
  exit
fi
# The entry stays failed if this script is killed at a timeout.
[[ -f $entry.failed ]] && has_failed=true || has_failed=false
touch "$entry.failed"
"$@"
$has_failed || mv "$entry.failed" "$entry.passed"
