#!/usr/bin/env bash
# Installs missing packages, builds, and runs the tests.
#
#   scripts/test.sh [STAGE...]
#
# Stages: release (every test), lint, asan (with UBSan), tsan, fuzz. The default is all of them.
# The release stage's timing tests run first and alone, and then everything else side by side.
# Other tests that have passed today with the same inputs are skipped, unless TUSKER_PASS_CACHE is set and empty.
source "$(dirname "$0")/common.sh"

# Debian's Python, which has the packages of packages.txt.
python=/usr/bin/python3
cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/tusker
export NODE_PATH=$PWD/build/node/node_modules
# Each worker runs a cluster of some twenty processes.
worker_count=$((($(nproc) + 3) / 4))
# Clusters go to a tmpfs if it and the memory have room, since the disk would limit the number of workers.
get_free_gib() { df --block-size=1G --output=avail "$1" | tail -n 1; }
available_memory_gib=$(awk '/^MemAvailable/ { print int($2 / 1048576) }' /proc/meminfo)
if (($(get_free_gib /dev/shm) >= 8 * worker_count && available_memory_gib >= 10 * worker_count)); then
  cluster_directory=$(mktemp --directory /dev/shm/tusker-tests.XXXXXX)
  trap 'rm -rf "$cluster_directory"' EXIT
  chmod 1777 "$cluster_directory"
  untimed_worker_count=$((worker_count * 2))
else
  cluster_directory=${TMPDIR:-/tmp}
  untimed_worker_count=$((worker_count * 5 / 4))
fi
# These drive real clusters under sanitizers too. The others bound memory or time, which sanitizers inflate.
sanitized_tests=(tests/isolation tests/integration/protocol/test_protocol.py tests/integration/protocol/test_copy.py
  tests/integration/control_plane/test_control_plane.py)

list_files() {
  local pattern
  for pattern in "$@"; do find src bench tests -name "$pattern"; done | sort
}

# Keeps the calling step, which is bound by CPU, off a quarter of the CPUs. Those remain for the clusters.
restrict_to_batch_cpus() {
  local cpus
  cpus=$("$python" -c 'import os; c = sorted(os.sched_getaffinity(0)); print(*c[len(c) // 4:], sep=",")')
  taskset --pid --cpu-list "$cpus" "$BASHPID" >/dev/null
}

# Passes are valid for one day, and for one set of installed packages, previous programs and settings.
select_pass_cache() {
  [[ ! -v TUSKER_PASS_CACHE ]] && git rev-parse --git-dir >/dev/null 2>&1 || return 0
  local digest
  digest=$({
    date --utc +%F; uname -a; nproc; id -u; grep MemTotal /proc/meminfo; stat -f -c %T "$cluster_directory"
    dpkg-query -W; "$python" -m pip list; node --version; ruby --version; cat scripts/*.sh setup.cfg
    env | grep -E '^(TUSKER_|PG|PYTHON|PYTEST|[A-Z]+SAN_OPTIONS|LANG|LC_|TZ)' | sort
    ls build/clients/*/conda-meta; cat build/{node,clients/node}/node_modules/.package-lock.json
    sha256sum "$previous_directory"/tusker*
  } 2>/dev/null | sha256sum) || true
  export TUSKER_PASS_CACHE=$cache_directory/passes/${digest%% *}
  mkdir -p "$TUSKER_PASS_CACHE"
  find "$cache_directory/passes" -mindepth 1 -maxdepth 1 -mtime +1 -exec rm -rf {} +
}

run_unit_tests() {
  ctest --test-dir "build/$1" --output-on-failure --timeout 1200 -j "$worker_count"
}

# run_python_tests VARIANT WORKER_COUNT PYTEST_ARGUMENT...
run_python_tests() {
  local variant=$1 process_count=$2
  shift 2
  TUSKER_BIN_DIR=build/$variant/bin TUSKER_DURATIONS_FILE=$cache_directory/durations-$variant.json \
    "$python" -m pytest -q -n "$process_count" --dist loadgroup --durations 10 "$@"
}

# Debian's node-pg conflicts with a Node.js from elsewhere, which comes with npm.
install_node_driver() {
  if ! command -v npm >/dev/null; then
    install_packages node
  elif [[ ! -d $NODE_PATH/pg ]]; then
    npm install --silent --no-audit --no-fund --ignore-scripts --prefix build/node pg@8.11.3
  fi
}

previous_commit=$(sed -n 's/^PREVIOUS_COMMIT = "\(\w*\)".*/\1/p' tests/support/releases.py)
previous_directory=${TUSKER_PREVIOUS_BIN_DIR:-$cache_directory/releases/$previous_commit}

# tests/upgrade starts from it, if the history has its commit.
build_previous_release() {
  [[ ! -v TUSKER_PREVIOUS_BIN_DIR && ! -f $previous_directory/complete ]] || return 0
  git cat-file -e "$previous_commit" 2>/dev/null || return 0
  local source_directory=$PWD/build/release-$previous_commit
  mkdir -p "$source_directory" "$previous_directory"
  git archive "$previous_commit" | tar -x -C "$source_directory"
  (cd "$source_directory" && build_variant release programs -DTUSKER_BUILD_TESTS=OFF)
  cp "$source_directory"/build/release/bin/tusker* "$previous_directory"
  touch "$previous_directory/complete"
  rm -rf "$source_directory"
}

install_clients() {
  install_node_driver
  scripts/install_clients.sh
}

build_release() { build_variant release all -DTUSKER_BUILD_TESTS=ON; }
# The others saturate the disk, which the upgrades' timed comparisons of copies must read.
run_timing_tests() {
  run_python_tests release "$worker_count" -m timing tests/upgrade
  run_python_tests release "$worker_count" -m timing --ignore tests/upgrade tests
}
run_release_unit_tests() { run_unit_tests release; }
# These mostly wait for timeouts, so they get more workers.
run_untimed_tests() {
  TMPDIR=$cluster_directory run_python_tests release "$untimed_worker_count" -m 'not timing' tests
}

run_lint() {
  restrict_to_batch_cpus
  cmake -S . -B build/release -G Ninja --log-level=WARNING -DTUSKER_BUILD_TESTS=ON
  list_files '*.h' '*.cc' '*.c' | xargs clang-format-16 --dry-run --Werror
  "$python" -m flake8
  MYPYPATH=tests "$python" -m mypy --explicit-package-bases --exclude '/test_' tests/support tests/history tests/formats
  "$python" scripts/check_layers.py
  "$python" -m mypy scripts
  nice -n 19 "$python" scripts/run_clang_tidy.py --cache-directory "$cache_directory/clang-tidy" \
    --jobs "$(get_job_count)" $(list_files '*.cc')
}

# run_sanitized VARIANT SANITIZERS
run_sanitized() {
  (
    restrict_to_batch_cpus
    build_variant "$1" all "-DTUSKER_SANITIZER=$2"
    run_unit_tests "$1"
  )
  TMPDIR=$cluster_directory run_python_tests "$1" "$worker_count" "${sanitized_tests[@]}"
}
run_asan() { run_sanitized asan address,undefined; }
run_tsan() { run_sanitized tsan thread; }

# Seeded and bounded by count. TUSKER_FUZZ_RUNS makes it longer. -detect_leaks=0 leaves only the leak check at
# exit. LeakSanitizer does not scan the stack of a thread that is on a fiber, so earlier checks report false leaks.
run_fuzz() {
  restrict_to_batch_cpus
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
    scripts/run_cached.sh FUZZER -seed=1 -runs="$TUSKER_FUZZ_RUNS" -rss_limit_mb=2048 -malloc_limit_mb=512 -timeout=60 \
      -detect_leaks=0 -artifact_prefix=FUZZER- FUZZER.corpus >FUZZER.log 2>&1 || { tail -n 60 FUZZER.log; exit 1; }
    echo "FUZZER: $(tail -n 1 FUZZER.log)"'
}

# run_step FUNCTION: prints the function's output in one piece when it ends, with its duration.
run_step() {
  local start_seconds=$SECONDS status=0
  # In the background, because `||` would disable errexit inside the function. It still obeys Ctrl-C.
  { trap - INT QUIT EXIT; TIMEFORMAT='CPU time: %0U s user, %0S s system'; time "$1"; } >"build/logs/$1.log" 2>&1 &
  wait $! || status=$?
  echo "== $1 ended with status $status after $((SECONDS - start_seconds)) s, at $SECONDS s" |
    flock build/logs cat "build/logs/$1.log" -
  return "$status"
}

run_steps_concurrently() {
  local step failed_steps=()
  local -A pids
  mkdir -p build/logs
  echo "== starting $*; their output grows in build/logs"
  for step in "$@"; do
    run_step "$step" &
    pids[$step]=$!
  done
  for step in "$@"; do wait "${pids[$step]}" || failed_steps+=("$step"); done
  ((${#failed_steps[@]} == 0)) || { echo "== failed: ${failed_steps[*]}" >&2; exit 1; }
}

stages=("$@")
((${#stages[@]} > 0)) || stages=(release lint asan tsan fuzz)
steps=()
for stage in "${stages[@]}"; do
  case $stage in
    release) steps+=(run_release_unit_tests run_untimed_tests) ;;
    lint | asan | tsan | fuzz) steps+=("run_$stage") ;;
    *) echo "unknown stage: $stage" >&2; exit 2 ;;
  esac
done
install_packages build package test
mkdir -p "$cache_directory"
rm -rf build/logs/failures
if [[ " ${stages[*]} " == *" release "* ]]; then
  TUSKER_BUILD_COUNT=2 run_steps_concurrently build_release build_previous_release install_clients
  run_steps_concurrently run_timing_tests
fi
select_pass_cache
TUSKER_BUILD_COUNT=${#stages[@]} run_steps_concurrently "${steps[@]}"
echo "== passed in $SECONDS s"
