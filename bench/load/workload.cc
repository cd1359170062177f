#include "bench/load/workload.h"

#include <cmath>

namespace tusker::bench {
namespace {

// The index of the phase at `time_seconds`, and the fraction of it that has passed.
std::pair<size_t, double> LocatePhase(const std::vector<Phase>& phases, double time_seconds) {
  size_t index = 0;
  for (; index + 1 < phases.size() && time_seconds >= phases[index].duration_seconds; ++index) {
    time_seconds -= phases[index].duration_seconds;
  }
  return {index, std::min(1.0, time_seconds / phases[index].duration_seconds)};
}

}  // namespace

int LoadPlan::GetDurationSeconds() const { return GetStartSecond(""); }

int LoadPlan::GetStartSecond(const std::string& phase_name) const {
  int second = 0;
  for (const Phase& phase : phases) {
    if (phase.name == phase_name) break;
    second += phase.duration_seconds;
  }
  return second;
}

const Phase& LoadPlan::GetPhase(double time_seconds) const {
  return phases[LocatePhase(phases, time_seconds).first];
}

double LoadPlan::GetRate(double time_seconds) const {
  const auto [index, fraction] = LocatePhase(phases, time_seconds);
  return fraction == 1 ? 0 : std::lerp(phases[index].start_rate, phases[index].end_rate, fraction);
}

int LoadPlan::GetSessionCount(double time_seconds) const {
  const auto [index, fraction] = LocatePhase(phases, time_seconds);
  const int start_count = phases[index == 0 ? 0 : index - 1].end_session_count;
  return static_cast<int>(std::ceil(std::lerp(start_count, phases[index].end_session_count, fraction)));
}

double LoadPlan::GetExpectedTransactionCount() const {
  double count = 0;
  for (const Phase& phase : phases) count += phase.duration_seconds * (phase.start_rate + phase.end_rate) / 2;
  return count;
}

std::discrete_distribution<int> MakeZipfDistribution(int count, double exponent) {
  std::vector<double> weights(count);
  for (int rank = 0; rank < count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  return {weights.begin(), weights.end()};
}

}  // namespace tusker::bench
