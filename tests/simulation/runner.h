// Runs each seed in a forked child. A simulated crash abandons objects and fibers without unwinding them, so
// only the end of a real process can clean up after a run. Call it from a process that has one thread.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

namespace tusker::simulation {

struct RunOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  std::string mutation;
  bool is_verbose = false;  // Prints the trace to standard error instead of collecting it.
};

struct RunResult {
  enum class Outcome : uint8_t {
    kPassed,
    kViolation,  // A check of a promise failed.
    kFailed,     // A step timed out, an assertion failed, or the process crashed.
  };

  uint64_t seed = 0;
  Outcome outcome = Outcome::kFailed;
  std::string output;
  uint64_t trace_hash = 0;
  std::map<std::string, int64_t> counters;
};

using RunBody = std::function<void(uint64_t seed)>;

// Passes the results to `on_result` as the runs end. No further run starts once it has returned false.
void RunSeeds(const RunOptions& options, const RunBody& body,
              const std::function<bool(const RunResult&)>& on_result);

}  // namespace tusker::simulation
