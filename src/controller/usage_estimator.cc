#include "controller/usage_estimator.h"

#include "common/fault_injection.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr int64_t kMeterRetentionNs = 600 * kSecond;

std::optional<int64_t> FindReplicaEndTimeUs(const DatabaseRecord& record, uint64_t replica_id) {
  const auto& ends = record.replica_end_times_us;
  if (!ends.empty() && std::ranges::count(record.ListReplicas(), replica_id, &StandbyRecord::id) == 0 &&
      !IsMutationEnabled("bill_replaced_standby")) {
    const auto end = std::ranges::find(ends, replica_id, [](const auto& entry) { return entry.first; });
    // A replica that is no longer listed has ended before the oldest one that is.
    return end != ends.end() ? end->second : ends.front().second;
  }
  return record.state == DatabaseState::kDropped ? std::optional(record.drop_time_us) : std::nullopt;
}

}  // namespace

std::optional<int64_t> UsageEstimator::FindEndTimeUs(const control::UsageRate& rate) const {
  const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(rate.total.database_id);
  if (record != nullptr && control::IsReplicaId(rate.generation))
    return FindReplicaEndTimeUs(*record, rate.generation);
  if (record == nullptr || rate.generation == 0 || record->assignment.generation < rate.generation)
    return std::nullopt;
  int64_t end_time_us = record->state == DatabaseState::kDropped ? record->drop_time_us : INT64_MAX;
  // A new generation is the wall-clock time in milliseconds.
  const auto end_at_generation = [&](uint64_t generation) {
    if (generation > rate.generation)
      end_time_us = std::min(end_time_us, static_cast<int64_t>(generation * 1000));
  };
  end_at_generation(record->assignment.generation);
  for (const uint64_t generation : record->previous_generations) end_at_generation(generation);
  // A drop is an interval that no other follows at once.
  const std::vector<NameInterval>& history = record->name_history;
  for (size_t index = 0; index < history.size(); ++index) {
    const int64_t time_us = history[index].end_time_us;
    const bool is_drop = index + 1 == history.size() || history[index + 1].start_time_us != time_us;
    const bool has_ended = end_time_us != INT64_MAX || record->state == DatabaseState::kPurging;
    if (is_drop && has_ended && time_us > static_cast<int64_t>(rate.generation * 1000))
      end_time_us = std::min(end_time_us, time_us);
  }
  return end_time_us != INT64_MAX ? std::optional(end_time_us) : std::nullopt;
}

void UsageEstimator::QueueEstimate(const Meter& meter, const Sample& sample) {
  estimates_.emplace_back(sample.rate.total)
      .AddUnitSeconds(
          sample.rate.generation,
          sample.rate.units * static_cast<double>(meter.monotonic_ns - sample.monotonic_ns) / kSecond);
}

std::vector<control::UsageEnd> UsageEstimator::RecordProgress(const control::UsageProgress& progress) {
  Meter& meter = meters_[progress.meter_id];
  if (progress.is_complete) {
    // The samples may be the last ones of an hour, or of computes that ended with their agent.
    for (const auto& [id, sample] : meter.samples) QueueEstimate(meter, sample);
    meter.samples.clear();
  }
  meter.monotonic_ns = progress.monotonic_ns;
  meter.receipt_time_ns = io::GetMonotonicNs();
  meter.is_saved = false;
  std::vector<control::UsageEnd> ends;
  for (const control::UsageRate& rate : progress.rates) {
    const control::DatabaseId id = rate.total.database_id;
    const std::optional<int64_t> end_time_us = FindEndTimeUs(rate);
    if (end_time_us) ends.push_back({id, rate.generation, *end_time_us});
    if (end_time_us || rate.units == 0) {
      meter.samples.erase(id);
    } else {
      meter.samples[id] = {rate, progress.monotonic_ns};
    }
  }
  return ends;
}

void UsageEstimator::SaveEstimates() {
  const int64_t now_ns = io::GetMonotonicNs();
  for (auto& [meter_id, meter] : meters_) {
    if (now_ns - meter.receipt_time_ns < control::kHeartbeatTimeoutNs || std::exchange(meter.is_saved, true))
      continue;
    for (const auto& [id, sample] : meter.samples) QueueEstimate(meter, sample);
  }
  std::erase_if(meters_,
                [&](const auto& entry) { return now_ns - entry.second.receipt_time_ns > kMeterRetentionNs; });
  // If etcd refuses them, a host that still runs reports the same later.
  if (!estimates_.empty()) ledger_.RecordUnitSeconds(std::exchange(estimates_, {})).IgnoreError();
}

}  // namespace tusker::controller
