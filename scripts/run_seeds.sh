#!/usr/bin/env bash
# Runs consecutive seeds of each random scenario of both simulators. The status is 1 if a seed fails.
#
#   scripts/run_seeds.sh [FIRST_SEED [SEED_COUNT [JOB_COUNT]]]
source "$(dirname "$0")/common.sh"

first_seed=${1:-1}
seed_count=${2:-5000}
job_count=${3:-$(get_job_count)}
bin_directory=${TUSKER_BIN_DIR:-build/release/bin}
status=0

# run_scenarios SIMULATOR SCENARIO...
run_scenarios() {
  local simulator=$1 scenario
  shift
  for scenario in "$@"; do
    echo "== $simulator --scenario $scenario"
    "$bin_directory/$simulator" --scenario "$scenario" --seed "$first_seed" --count "$seed_count" --jobs "$job_count" ||
      status=1
  done
}

run_scenarios simulate random random_with_read_errors random_on_slices random_with_key_rotation random_in_upgrade \
  random_branches
run_scenarios simulate_fleet random moves_under_faults moves_under_combined_faults standby_under_random_faults \
  replicas_under_random_faults
exit "$status"
