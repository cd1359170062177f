// The sizing policy: a pure function from a state and measurements to the next state and a size.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/units.h"

namespace tusker::autoscaler {

struct Settings {
  // The part of its cores that a size is chosen to use.
  double cpu_utilization = 0.7;
  // A shrink waits until demand has been low for this long.
  int64_t hold_ns = 30 * kSecond;
  // The hold doubles, up to this, whenever growth follows a shrink within a minute.
  int64_t max_hold_ns = 300 * kSecond;
  // The core of the working set is held for `hold_ns` for each second that refilling it would take, up to
  // `max_hold_ns`.
  double refill_seconds_per_unit = 0;
};

// Of the sessions that have run a statement during the present burst.
struct SessionLoad {
  bool has_unfinished_work = false;  // A statement, a transaction or a commit.
  int64_t session_count = 0;         // Complete only without unfinished work.
};

struct Inputs {
  int64_t now_ns = 0;
  int units = 1;
  int min_units = 1;
  int max_units = 1;

  // These describe the time since the previous step.
  double cpu_cores = 0;
  bool is_cpu_saturated = false;  // Runnable work has queued, or the CPU limit is about to pause the process.
  bool is_idle = false;
  bool is_scanning = false;      // Pages are being read from storage in bulk, which lengthens the hold.
  int64_t request_count = 0;     // Batches of input from clients.
  double excess_miss_ratio = 0;  // The observed miss ratio minus the predicted one.

  int cache_units = 1;
  int max_cache_growth_units = 0;  // `cache_units` can keep any size, but grow it only to this.
  int core_units = 1;              // For the cached part of the working set's core. See GetCoreUnits.
  bool is_cache_used = false;      // Pages are accessed beyond the few that every statement needs.
  // The estimate is not zero. It decays without load, and `cache_units` and `memory_units` fall with it.
  bool has_working_set = false;
  int memory_units = 1;
  bool is_host_short = false;  // Shrink to the present demand without a hold,
  int kept_units = 0;          // but not below this.
  SessionLoad sessions;        // See MayJobHaveEnded.
};

struct State {
  struct Peak {
    int64_t time_ns;
    int units;
  };

  bool is_started = false;
  int64_t last_step_ns = 0;
  double average_cpu_cores = 0;
  double average_core_units = 0;
  bool was_cpu_saturated = false;
  std::vector<Peak> peaks;        // The highest demand since each time: times ascend and units descend.
  std::vector<Peak> cache_peaks;  // The same for the working set alone,
  std::vector<Peak> core_peaks;   // and for its core.
  // A burst is a time during which the CPU of the minimum size does not suffice.
  bool is_in_burst = false;
  int64_t burst_start_ns = 0;
  int64_t burst_end_ns = 0;
  int64_t quiet_before_burst_ns = 0;
  int64_t burst_request_count = 0;
  int64_t request_count_since_burst = 0;
  double burst_cpu_seconds = 0;
  double cpu_seconds_since_burst = 0;
  bool has_work_waited = false;  // A step since `burst_end_ns` has seen unfinished work.
  int64_t wait_end_ns = 0;       // The first later step that saw none, or 0.
  int units_before_burst = 0;
  int hold_doubling_count = 0;
  int64_t hold_start_ns = 0;
  int64_t last_busy_ns = 0;
  int64_t last_cache_use_ns = 0;
  int64_t last_needed_ns = 0;  // When demand was last too high for a shrink.
  int64_t last_shrink_ns = 0;
  int shrink_start_units = 0;  // Before the first shrink that followed the last growth.
  bool is_last_change_shrink = false;
  bool is_shrinking = false;
  double initial_excess_miss_ratio = 0;  // When the present run of shrink steps began.
  int target_units = 0;
  std::string reason;
};

// What a short host needs to know to take the coldest units first.
struct SpareUnits {
  int needed_units = 1;  // The present demand.
  int warm_units = 1;    // The working set's highest demand within Settings::hold_ns.
  int64_t last_needed_ns = 0;
  bool grows_for_cache = false;  // The present size is within the bounds, and has enough CPU.
};

struct Decision {
  State state;  // Has the size to move to, and the reason for it.
  // True if, without new load, no later step would choose another size.
  bool is_settled = false;
  // True if the next step should come soon, even if the database is idle.
  bool is_step_urgent = false;
  SpareUnits spare;
};

// True if the use of CPU suggests that a job has ended, so that Decide reads `inputs.sessions`.
bool MayJobHaveEnded(const Settings& settings, const State& state, const Inputs& inputs);

// Call it about every second while there is work, and sooner on signs of a shortage.
Decision Decide(const Settings& settings, State state, const Inputs& inputs);

}  // namespace tusker::autoscaler
