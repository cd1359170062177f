#include "autoscaler/policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace tusker::autoscaler {
namespace {

constexpr double kRoundingMargin = 0.999;
constexpr double kSaturatedCpuUtilization = 0.85;
// From this size on, a queue for CPU is often just the catching up after a stall, and an overshoot is
// expensive. The queue must then last for two steps, and the size grows by half.
constexpr int kMaxDoublingUnits = 16;
constexpr double kCpuAveragingNs = 1.0 * kSecond;
// The long hold of the core would otherwise keep the highest of its noisy samples.
constexpr double kCoreAveragingNs = 5.0 * kSecond;
constexpr double kShrinkThreshold = 0.8;
constexpr double kShrinkMargin = 1.05;
constexpr int64_t kShrinkStepIntervalNs = 900 * kMillisecond;
constexpr int kShrinkStepDivisor = 10;
constexpr int kIdleShrinkStepDivisor = 4;
constexpr int64_t kReversalWindowNs = 60 * kSecond;
// Longer than any gap that counts as a reversal, so that a lengthened hold does not keep an idle database
// large.
constexpr int64_t kIdleHoldNs = 70 * kSecond;
// A pause usually has some traffic. Without any, the load has more likely ended, so the core of the working
// set is held for at most this many times the hold.
constexpr int kUnusedCacheHoldFactor = 4;
// A scan waits for storage instead of using CPU, and its cached pages are not part of the working set.
constexpr int kScanHoldFactor = 10;
// A job is a burst that is this short, and that followed a quiet time of several times its length. Holding
// its size would cost far more than the job, and CPU and statement memory, unlike a cache, need no warming
// up.
constexpr int64_t kMaxJobNs = 15 * kSecond;
constexpr int64_t kMinQuietBeforeJobNs = 10 * kSecond;
constexpr int64_t kQuietPerJobFactor = 3;
constexpr int64_t kBurstEndDelayNs = 150 * kMillisecond;
// When a stall ends, all sessions are idle until their clients have read the replies and sent new requests.
constexpr int64_t kWaitEndDelayNs = 450 * kMillisecond;
// A stream of requests has at least this rate, per second of elapsed time or of CPU time, and has been
// interrupted if its rate falls by this factor.
constexpr int64_t kMinStreamRequestsPerSecond = 50;
constexpr int64_t kInterruptionFactor = 4;
// The end of a job beside a stream divides the CPU time per request by more than this.
constexpr double kJobCpuFactor = 2;
constexpr int kNewLoadFactor = 2;
constexpr double kMaxExcessMissRatio = 0.01;

struct Demand {
  int units = 1;
  std::string reason;
};

int GetCpuUnits(const Settings& settings, double cpu_cores) {
  return std::max(
      static_cast<int>(std::ceil(cpu_cores / settings.cpu_utilization / UnitScale::GetCpuCores(1))), 1);
}

Demand ComputeDemand(const Settings& settings, const State& state, const Inputs& inputs,
                     bool is_cpu_saturated) {
  const double cpu_cores =
      is_cpu_saturated ? std::max(inputs.cpu_cores, state.average_cpu_cores) : state.average_cpu_cores;
  const int cpu_units = GetCpuUnits(settings, cpu_cores);
  const int cache_units = std::min(inputs.cache_units, std::max(inputs.units, inputs.max_cache_growth_units));
  const int units = std::max({cpu_units, cache_units, inputs.memory_units});
  const char* cause = units == cpu_units ? "CPU" : units == cache_units ? "working set" : "memory";
  return {units, fmt::format("{} needs {} units (CPU {} for {:.2f} cores, working set {}, memory {})", cause,
                             units, cpu_units, cpu_cores, inputs.cache_units, inputs.memory_units)};
}

int64_t GetHoldNs(const Settings& settings, const State& state) {
  return std::min(settings.hold_ns << state.hold_doubling_count, settings.max_hold_ns);
}

int64_t GetRefillHoldNs(const Settings& settings, int cache_units) {
  return static_cast<int64_t>(
      std::min(static_cast<double>(settings.hold_ns) * settings.refill_seconds_per_unit * cache_units,
               static_cast<double>(settings.max_hold_ns)));
}

// Records `demand_units`, and returns the highest demand that is within its hold, `get_hold_ns(units)`.
template <typename GetHold>
int UpdatePeaks(std::vector<State::Peak>& peaks, int64_t now_ns, int demand_units, GetHold get_hold_ns) {
  while (!peaks.empty() && peaks.back().units <= demand_units) peaks.pop_back();
  std::erase_if(peaks,
                [&](const State::Peak& peak) { return now_ns - peak.time_ns >= get_hold_ns(peak.units); });
  peaks.push_back({now_ns, demand_units});
  return peaks.front().units;
}

// Returns the size to hold for the working set.
int UpdateCachePeaks(const Settings& settings, State& state, const Inputs& inputs, int64_t hold_ns) {
  if (inputs.is_cache_used) state.last_cache_use_ns = inputs.now_ns;
  if (inputs.now_ns - state.last_cache_use_ns >= kUnusedCacheHoldFactor * settings.hold_ns)
    state.core_peaks.clear();
  // Cache that a lower maximum or a short host has taken needs no hold.
  for (State::Peak& peak : state.core_peaks) peak.units = std::min(peak.units, inputs.units);
  return std::max(UpdatePeaks(state.cache_peaks, inputs.now_ns, std::min(inputs.cache_units, inputs.units),
                              [&](int) { return hold_ns; }),
                  UpdatePeaks(state.core_peaks, inputs.now_ns,
                              std::min(static_cast<int>(std::lround(state.average_core_units)), inputs.units),
                              [&](int units) { return GetRefillHoldNs(settings, units); }));
}

bool ExceedsMinimumCpu(const Settings& settings, const Inputs& inputs) {
  return GetCpuUnits(settings, inputs.cpu_cores) > inputs.min_units;
}

// If a gateway, the network or the application stalls, no work waits here. The requests of several sessions
// then stop or slow together, whereas a job is a few long statements or the script of one session.
bool IsStreamInterrupted(const State& state, const Inputs& inputs) {
  const int64_t burst_rate =
      state.burst_request_count * kSecond / std::max(state.burst_end_ns - state.burst_start_ns, kSecond);
  const int64_t present_rate =
      state.request_count_since_burst * kSecond / (inputs.now_ns - state.burst_end_ns);
  const auto get_cpu_seconds_per_request = [](double cpu_seconds, int64_t request_count) {
    return cpu_seconds / static_cast<double>(std::max<int64_t>(request_count, 1));
  };
  const double burst_cost_seconds =
      get_cpu_seconds_per_request(state.burst_cpu_seconds, state.burst_request_count);
  const double present_cost_seconds =
      get_cpu_seconds_per_request(state.cpu_seconds_since_burst, state.request_count_since_burst);
  const bool is_stream =
      burst_rate >= kMinStreamRequestsPerSecond || burst_cost_seconds <= 1.0 / kMinStreamRequestsPerSecond;
  return inputs.sessions.session_count > 1 && is_stream &&
         (burst_rate >= kInterruptionFactor * present_rate ||
          burst_cost_seconds <= kJobCpuFactor * present_cost_seconds);
}

// Returns true if a job has just ended.
bool UpdateBurst(const Settings& settings, State& state, const Inputs& inputs, int64_t interval_ns) {
  if (!state.is_in_burst) {
    state.burst_request_count = state.request_count_since_burst = 0;
    state.burst_cpu_seconds = state.cpu_seconds_since_burst = 0;
  }
  state.request_count_since_burst += inputs.request_count;
  state.cpu_seconds_since_burst += inputs.cpu_cores * static_cast<double>(interval_ns) / kSecond;
  if (ExceedsMinimumCpu(settings, inputs)) {
    if (!std::exchange(state.is_in_burst, true)) {
      state.burst_start_ns = inputs.now_ns;
      state.quiet_before_burst_ns = inputs.now_ns - state.burst_end_ns;
      state.units_before_burst = state.target_units;
    }
    state.burst_end_ns = inputs.now_ns;
    state.burst_request_count += std::exchange(state.request_count_since_burst, 0);
    state.burst_cpu_seconds += std::exchange(state.cpu_seconds_since_burst, 0);
    state.has_work_waited = false;
    state.wait_end_ns = 0;
  }
  const int64_t pause_ns = inputs.now_ns - state.burst_end_ns;
  if (!state.is_in_burst || pause_ns < kBurstEndDelayNs) return false;
  const bool may_be_job = MayJobHaveEnded(settings, state, inputs);
  bool may_resume = inputs.sessions.has_unfinished_work;
  if (may_resume) {
    state.has_work_waited = true;
  } else if (state.has_work_waited) {
    if (state.wait_end_ns == 0) state.wait_end_ns = inputs.now_ns;
    may_resume = inputs.now_ns - state.wait_end_ns < kWaitEndDelayNs;
  }
  state.is_in_burst = may_be_job && may_resume && pause_ns <= kMaxJobNs;
  return may_be_job && !may_resume && !IsStreamInterrupted(state, inputs);
}

void Grow(const Settings& settings, State& state, int64_t now_ns, const Demand& demand) {
  if (state.is_last_change_shrink) {
    const bool is_reversal = now_ns - state.last_shrink_ns <= kReversalWindowNs;
    if (!is_reversal) state.hold_doubling_count = 0;
    if (is_reversal && GetHoldNs(settings, state) < settings.max_hold_ns && settings.hold_ns > 0) {
      ++state.hold_doubling_count;
    }
  }
  // A load that is far above the one before the shrink is a new one, not that one returning.
  if (demand.units > kNewLoadFactor * state.shrink_start_units) state.hold_doubling_count = 0;
  state.is_last_change_shrink = false;
  state.is_shrinking = false;
  state.hold_start_ns = now_ns;
  state.target_units = demand.units;
  state.reason = demand.reason;
}

void StepDown(State& state, const Inputs& inputs, int goal_units, std::string reason) {
  if (!std::exchange(state.is_shrinking, true)) state.initial_excess_miss_ratio = inputs.excess_miss_ratio;
  if (inputs.excess_miss_ratio > std::max(state.initial_excess_miss_ratio, 0.0) + kMaxExcessMissRatio) {
    state.is_shrinking = false;
    state.hold_start_ns = inputs.now_ns;
    state.reason = "the shrink stopped: more misses than the miss-ratio curve predicted";
    return;
  }
  if (state.is_last_change_shrink && inputs.now_ns - state.last_shrink_ns < kShrinkStepIntervalNs) return;
  if (!state.is_last_change_shrink) state.shrink_start_units = state.target_units;
  const int step_units =
      std::max(state.target_units / (inputs.is_idle ? kIdleShrinkStepDivisor : kShrinkStepDivisor), 1);
  state.target_units = std::max(state.target_units - step_units, goal_units);
  state.is_last_change_shrink = true;
  state.last_shrink_ns = inputs.now_ns;
  state.reason = std::move(reason);
}

void ForgetReversals(State& state) {
  state.hold_doubling_count = 0;
  state.is_last_change_shrink = false;
}

void ApplyBounds(State& state, const Inputs& inputs) {
  if (state.target_units < inputs.min_units) {
    state.target_units = inputs.min_units;
    state.reason = fmt::format("the minimum is {} units", inputs.min_units);
  } else if (state.target_units > inputs.max_units) {
    state.target_units = inputs.max_units;
    ForgetReversals(state);
    state.reason = fmt::format("the maximum is {} units", inputs.max_units);
  }
}

}  // namespace

bool MayJobHaveEnded(const Settings& settings, const State& state, const Inputs& inputs) {
  const int64_t duration_ns = state.burst_end_ns - state.burst_start_ns;
  return state.is_in_burst && !ExceedsMinimumCpu(settings, inputs) &&
         inputs.now_ns - state.burst_end_ns >= kBurstEndDelayNs && duration_ns <= kMaxJobNs &&
         state.quiet_before_burst_ns >= std::max(kQuietPerJobFactor * duration_ns, kMinQuietBeforeJobNs);
}

Decision Decide(const Settings& settings, State state, const Inputs& inputs) {
  const int64_t now_ns = inputs.now_ns;
  if (!std::exchange(state.is_started, true)) {
    state.last_step_ns = state.hold_start_ns = state.last_busy_ns = state.last_cache_use_ns = now_ns;
    state.burst_end_ns = now_ns - kQuietPerJobFactor * kMaxJobNs;
    state.target_units = inputs.units;
    state.reason = "initial size";
  }
  const int64_t interval_ns = now_ns - state.last_step_ns;
  const double weight = 1 - std::exp(-static_cast<double>(interval_ns) / kCpuAveragingNs);
  state.average_cpu_cores += (inputs.cpu_cores - state.average_cpu_cores) * weight;
  state.average_core_units += (inputs.core_units - state.average_core_units) *
                              (1 - std::exp(-static_cast<double>(interval_ns) / kCoreAveragingNs));
  // Load that the maximum has already refused must not cause growth when the maximum is raised later.
  state.average_cpu_cores =
      std::min(state.average_cpu_cores,
               settings.cpu_utilization * UnitScale::GetCpuCores(inputs.max_units) * kRoundingMargin);
  state.last_step_ns = now_ns;
  if (!inputs.is_idle) state.last_busy_ns = now_ns;
  ApplyBounds(state, inputs);

  const bool is_small = inputs.units < kMaxDoublingUnits;
  const bool is_cpu_saturated = inputs.is_cpu_saturated && (is_small || state.was_cpu_saturated);
  state.was_cpu_saturated = inputs.is_cpu_saturated;
  Demand demand = ComputeDemand(settings, state, inputs, is_cpu_saturated);
  const int saturated_units = inputs.units + (is_small ? inputs.units : inputs.units / 2);
  if (is_cpu_saturated && demand.units < saturated_units &&
      inputs.cpu_cores >= kSaturatedCpuUtilization * UnitScale::GetCpuCores(inputs.units)) {
    demand = {saturated_units, fmt::format("work queues for CPU at {:.2f} cores", inputs.cpu_cores)};
  }
  demand.units = std::clamp(demand.units, 1, inputs.max_units);
  const int needed_units = std::max(demand.units, inputs.min_units);

  if (now_ns - state.last_busy_ns >= kIdleHoldNs) state.hold_doubling_count = 0;
  const int64_t hold_ns =
      std::max(GetHoldNs(settings, state),
               inputs.is_scanning ? std::min(kScanHoldFactor * settings.hold_ns, settings.max_hold_ns) : 0);
  const int peak_cache_units = UpdateCachePeaks(settings, state, inputs, hold_ns);
  const int peak_units = std::max(
      UpdatePeaks(state.peaks, now_ns, demand.units, [&](int) { return hold_ns; }), peak_cache_units);
  if (demand.units > kShrinkThreshold * inputs.units) state.last_needed_ns = now_ns;
  const bool has_job_ended = UpdateBurst(settings, state, inputs, interval_ns);
  const int units_after_job =
      std::max({state.units_before_burst, peak_cache_units, inputs.memory_units, inputs.min_units});
  const int goal_units = std::max(static_cast<int>(peak_units * kShrinkMargin), inputs.min_units);

  if (has_job_ended && units_after_job < state.target_units) {
    state.target_units = units_after_job;
    state.reason = fmt::format("a job of {:.1f} s has ended",
                               static_cast<double>(state.burst_end_ns - state.burst_start_ns) / kSecond);
    state.average_cpu_cores = inputs.cpu_cores;
    state.peaks = state.cache_peaks;
    state.is_shrinking = false;
  } else if (demand.units > state.target_units) {
    Grow(settings, state, now_ns, demand);
  } else if (inputs.is_host_short &&
             std::max(needed_units, inputs.kept_units) < std::min(state.target_units, inputs.units)) {
    state.target_units = std::max(needed_units, inputs.kept_units);
    state.reason = "the host is short; " + demand.reason;
  } else if (state.target_units > inputs.units && needed_units < state.target_units &&
             (inputs.is_host_short || now_ns - state.hold_start_ns >= kShrinkStepIntervalNs)) {
    state.target_units = std::max(needed_units, inputs.units);  // Growth that was not granted is not held.
  } else if (now_ns - state.hold_start_ns >= hold_ns && goal_units < state.target_units &&
             (state.is_shrinking || peak_units <= kShrinkThreshold * state.target_units)) {
    StepDown(state, inputs, goal_units,
             fmt::format("demand was at most {} units for {} s; now {}", peak_units, hold_ns / kSecond,
                         demand.reason));
  } else {
    state.is_shrinking = false;
  }

  // Of all demands, only the memory of sessions and of the catalog lasts without load.
  const bool is_demand_permanent = demand.units == std::min(inputs.memory_units, inputs.max_units) &&
                                   inputs.cache_units == 1 && !inputs.has_working_set;
  const bool is_settled =
      inputs.is_idle && (state.target_units == inputs.min_units ||
                         (is_demand_permanent && peak_units == demand.units && !state.is_shrinking &&
                          now_ns - state.hold_start_ns >= hold_ns));
  const bool is_step_urgent = state.is_in_burst;
  const auto warm_peak = std::ranges::find_if(
      state.cache_peaks, [&](const State::Peak& peak) { return now_ns - peak.time_ns <= settings.hold_ns; });
  const SpareUnits spare{.needed_units = needed_units,
                         .warm_units = warm_peak->units,  // The last peak is of this step.
                         .last_needed_ns = state.last_needed_ns,
                         .grows_for_cache = state.target_units > inputs.units && !is_cpu_saturated &&
                                            std::max(GetCpuUnits(settings, state.average_cpu_cores),
                                                     inputs.min_units) <= inputs.units};
  return {std::move(state), is_settled && !is_step_urgent, is_step_urgent, spare};
}

}  // namespace tusker::autoscaler
