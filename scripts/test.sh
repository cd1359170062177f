#!/usr/bin/env bash
# Installs missing packages, builds, and runs the tests.
#
#   scripts/test.sh [STAGE...]
#
# Stages: release (every test), lint, asan (with UBSan), tsan, fuzz. The default is all of them.
# The release stage runs first, and then the others side by side.
source "$(dirname "$0")/common.sh"

# Debian's Python, which has the packages of packages.txt.
python=/usr/bin/python3
cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/tusker
# Each worker runs a cluster of some twenty processes.
worker_count=$((($(nproc) + 3) / 4))
# These drive real clusters under sanitizers too. The others bound memory or time, which sanitizers inflate.
sanitized_tests=(tests/isolation tests/integration/protocol/test_protocol.py tests/integration/protocol/test_copy.py
  tests/integration/control_plane/test_control_plane.py)

list_files() {
  local pattern
  for pattern in "$@"; do find src bench tests -name "$pattern"; done | sort
}

run_tests() {
  local variant=$1
  shift
  ctest --test-dir "build/$variant" --output-on-failure --timeout 1200 -j "$worker_count"
  TUSKER_BIN_DIR=build/$variant/bin "$python" -m pytest -q -n "$worker_count" --durations 5 "$@"
}

# Debian's node-pg conflicts with a Node.js from elsewhere, which comes with npm.
install_node_driver() {
  export NODE_PATH=$PWD/build/node/node_modules
  if ! command -v npm >/dev/null; then
    install_packages node
  elif [[ ! -d $NODE_PATH/pg ]]; then
    npm install --silent --no-audit --no-fund --ignore-scripts --prefix build/node pg@8.11.3
  fi
}

# build_earlier_release VARIABLE COMMIT: exports the directory of that release's programs, if the history has it.
build_earlier_release() {
  local variable=$1 commit=$2
  local directory=$cache_directory/releases/$commit source_directory=$PWD/build/release-$commit
  if [[ -v $variable ]] || ! git cat-file -e "$commit" 2>/dev/null; then return; fi
  if [[ ! -f $directory/complete ]]; then
    mkdir -p "$source_directory" "$directory"
    git archive "$commit" | tar -x -C "$source_directory"
    (cd "$source_directory" && build_variant release programs -DTUSKER_BUILD_TESTS=OFF)
    cp "$source_directory"/build/release/bin/tusker* "$directory"
    touch "$directory/complete"
    rm -rf "$source_directory"
  fi
  export "$variable=$directory"
}

run_release() {
  build_earlier_release TUSKER_OLD_BIN_DIR c96bea4
  build_earlier_release TUSKER_FORMAT_2_BIN_DIR ce991b7
  install_node_driver
  scripts/install_clients.sh
  build_variant release all -DTUSKER_BUILD_TESTS=ON
  run_tests release tests
}

run_lint() {
  cmake -S . -B build/release -G Ninja --log-level=WARNING -DTUSKER_BUILD_TESTS=ON
  list_files '*.h' '*.cc' '*.c' | xargs clang-format-16 --dry-run --Werror
  "$python" -m flake8
  MYPYPATH=tests "$python" -m mypy --explicit-package-bases --exclude '/test_' tests/support tests/history tests/formats
  "$python" scripts/check_layers.py
  "$python" -m mypy scripts
  nice -n 19 "$python" scripts/run_clang_tidy.py --cache-directory "$cache_directory/clang-tidy" \
    --jobs "$(get_job_count)" $(list_files '*.cc')
}

run_asan() {
  build_variant asan all -DTUSKER_SANITIZER=address,undefined
  run_tests asan "${sanitized_tests[@]}"
}

run_tsan() {
  build_variant tsan all -DTUSKER_SANITIZER=thread
  run_tests tsan "${sanitized_tests[@]}"
}

# Seeded and bounded by count. TUSKER_FUZZ_RUNS makes it longer. -detect_leaks=0 leaves only the leak check at
# exit. LeakSanitizer does not scan the stack of a thread that is on a fiber, so earlier checks report false leaks.
run_fuzz() {
  build_variant fuzz fuzzers -DCMAKE_C_COMPILER=clang-16 -DCMAKE_CXX_COMPILER=clang++-16 \
    -DTUSKER_SANITIZER=fuzzer-no-link,address,undefined
  export TUSKER_FUZZ_RUNS=${TUSKER_FUZZ_RUNS:-20000}
  # Random bytes are almost never valid SQL, so that fuzzer starts from the lines of the test scripts.
  rm -rf build/fuzz/bin/*.corpus
  mkdir build/fuzz/bin/sql_fuzzer.corpus
  cat tests/differential/scripts/*.sql | split --lines=1 - build/fuzz/bin/sql_fuzzer.corpus/
  mkdir build/fuzz/bin/plpgsql_fuzzer.corpus
  awk -v RS='[$][$]' 'NR % 2 == 0 { print > ("build/fuzz/bin/plpgsql_fuzzer.corpus/" NR) }' tests/differential/scripts/plpgsql.sql
  find build/fuzz/bin -name '*_fuzzer' | xargs -P "$(get_job_count)" -I FUZZER bash -c '
    mkdir -p FUZZER.corpus
    FUZZER -seed=1 -runs="$TUSKER_FUZZ_RUNS" -rss_limit_mb=2048 -malloc_limit_mb=512 -timeout=60 \
      -detect_leaks=0 -artifact_prefix=FUZZER- FUZZER.corpus >FUZZER.log 2>&1 || { tail -n 60 FUZZER.log; exit 1; }
    echo "FUZZER: $(tail -n 1 FUZZER.log)"'
}

# A sanitizer's longest tests use few CPUs, which the other stages' compilers and linters then fill. Each stage's
# output is printed in one piece when it ends.
run_stages_concurrently() {
  mkdir -p build
  printf '%s\n' "$@" | TUSKER_BUILD_COUNT=$# xargs -P $# -I STAGE bash -c '
    scripts/test.sh STAGE >build/STAGE.log 2>&1
    status=$?
    echo "== STAGE ended with status $status" | flock build cat build/STAGE.log -
    ((status == 0))'
}

stages=("$@")
((${#stages[@]} > 0)) || stages=(release lint asan tsan fuzz)
other_stages=()
for stage in "${stages[@]}"; do
  [[ $stage =~ ^(release|lint|asan|tsan|fuzz)$ ]] || { echo "unknown stage: $stage" >&2; exit 2; }
  [[ $stage == release ]] || other_stages+=("$stage")
done
install_packages build package test
# The release stage's tests bound time, so it has the machine to itself.
if ((${#other_stages[@]} < ${#stages[@]})); then
  echo "== release, at $SECONDS s"
  run_release
fi
((${#other_stages[@]} == 0)) || echo "== ${other_stages[*]}, at $SECONDS s"
case ${#other_stages[@]} in
  0) ;;
  1) "run_${other_stages[0]}" ;;
  *) run_stages_concurrently "${other_stages[@]}" ;;
esac
echo "== passed in $SECONDS s"
