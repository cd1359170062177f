#include "agent/usage_meter.h"

#include <algorithm>
#include <cmath>

namespace tusker::agent {
namespace {

constexpr int64_t kHourUs = 3600 * kSecond / kMicrosecond;
// A step back that is at most this long is billed to the open hour.
constexpr int64_t kMaxClockCorrectionUs = 60 * kSecond / kMicrosecond;
// For one database while no controller answers. Beyond it, a change of size starts no new one.
constexpr size_t kMaxIncreaseCount = 64;
// After a pause, its hours stay open for this long, while each compute is probed.
constexpr int64_t kProbeWindowNs = 10 * kSecond;

}  // namespace

UsageMeter::UsageMeter(const State& state)
    : meter_id_(state.meter_id), loaded_time_us_(state.time_us), first_open_hour_(state.first_open_hour) {
  for (const Cursor& cursor : state.cursors) counters_[cursor.database_id].cursor = cursor;
  for (const control::UsageReport& total : state.totals)
    totals_[{total.meter_id, total.hour, total.database_id, total.database_name}] = total;
  for (const UnconfirmedUsage& unconfirmed : state.unconfirmed) {
    unconfirmed_[unconfirmed.database_id] = {unconfirmed.database_id, unconfirmed.generation,
                                             unconfirmed.increases};
    if (counters_.contains(unconfirmed.database_id))
      counters_.at(unconfirmed.database_id).generation = unconfirmed.generation;
  }
}

void UsageMeter::Record(const std::string& database_name, const control::ComputeReport& report, Time now) {
  if (report.start_time_us == 0) return;
  Counter& counter = counters_[report.database_id];
  if (counter.cursor.start_time_us != report.start_time_us) {
    Advance(counter, now);
    // An older process without a cursor was billed by a meter whose state has been lost.
    const bool was_billed = report.start_time_us < loaded_time_us_;
    counter.cursor = {report.database_id, report.start_time_us, was_billed ? report.unit_seconds : 0,
                      was_billed ? now.wall_us : report.start_time_us};
  }
  counter.database_name = database_name;
  counter.generation = report.generation;
  changed_ids_.insert(report.database_id);
  counter.units = report.held_units;
  counter.reported_unit_seconds = report.unit_seconds;
  counter.report_time_ns = now.monotonic_ns;
  Advance(counter, now);
}

void UsageMeter::RecordPast(const std::string& database_name, const control::ComputeReport& report,
                            int64_t time_us) {
  const auto entry = counters_.find(report.database_id);
  const Cursor cursor = entry != counters_.end() ? entry->second.cursor : Cursor();
  if (std::pair(report.start_time_us, report.unit_seconds) <=
      std::pair(cursor.start_time_us, cursor.unit_seconds))
    return;
  if (entry != counters_.end()) entry->second.is_frozen = false;
  Record(database_name, report, {time_us});
  Suspend(report.database_id, {time_us});
}

void UsageMeter::RecordPause(int64_t start_ns, Time now) {
  const Time start{now.wall_us - (now.monotonic_ns - start_ns) / kMicrosecond, start_ns};
  for (auto& [id, counter] : counters_) {
    Advance(counter, start);
    counter.is_frozen = true;
    changed_ids_.insert(id);
  }
  pause_end_ns_ = now.monotonic_ns;
}

void UsageMeter::ConfirmRunning(control::DatabaseId id, int64_t probe_time_ns, Time now) {
  if (!IsFrozen(id) || probe_time_ns < pause_end_ns_) return;
  Counter& counter = counters_.at(id);
  counter.is_frozen = false;
  Advance(counter, now);
  changed_ids_.insert(id);
}

void UsageMeter::Suspend(control::DatabaseId id, Time now) {
  const auto entry = counters_.find(id);
  if (entry == counters_.end()) return;
  Advance(entry->second, now);
  entry->second.units = 0;
  changed_ids_.insert(id);
}

void UsageMeter::Remove(control::DatabaseId id, Time now) {
  Suspend(id, now);
  counters_.erase(id);
}

// The ledger keeps the largest total of each meter and hour, and adds the meters. So only a new meter can add
// to an hour that is closed. Its id follows from the old one, and is the same after a crash.
void UsageMeter::ReopenHoursIfClockWentBack(Time now) {
  if (now.wall_us >= first_open_hour_ * kHourUs - kMaxClockCorrectionUs) return;
  ++meter_id_;
  first_open_hour_ = now.wall_us / kHourUs;
  unconfirmed_.clear();
}

// The increase is spread evenly over the wall-clock time since the last one.
void UsageMeter::Advance(Counter& counter, Time now) {
  ReopenHoursIfClockWentBack(now);
  Cursor& cursor = counter.cursor;
  const double unit_seconds =
      counter.reported_unit_seconds +
      counter.units * static_cast<double>(now.monotonic_ns - counter.report_time_ns) / kSecond;
  if (counter.units == 0 || counter.is_frozen || unit_seconds <= cursor.unit_seconds) return;
  const double increase = unit_seconds - std::exchange(cursor.unit_seconds, unit_seconds);
  // A counter rises by at least one a second, which bounds the interval if the wall clock has jumped.
  const int64_t start_us =
      std::clamp(std::exchange(cursor.time_us, now.wall_us),
                 now.wall_us - 1 - static_cast<int64_t>(increase * 1e6), now.wall_us - 1);
  for (int64_t hour = start_us / kHourUs; hour * kHourUs < now.wall_us; ++hour) {
    const int64_t first_us = std::max(start_us, hour * kHourUs);
    const int64_t end_us = std::min(now.wall_us, (hour + 1) * kHourUs);
    AddIncrease(counter, {std::max(hour, first_open_hour_), counter.database_name, first_us, end_us,
                          increase * static_cast<double>(end_us - first_us) /
                              static_cast<double>(now.wall_us - start_us)});
  }
}

void UsageMeter::AddIncrease(const Counter& counter, const Increase& increase) {
  const control::DatabaseId id = counter.cursor.database_id;
  const uint64_t generation = counter.generation;
  const control::UsageReport empty{id, increase.database_name, increase.hour, meter_id_};
  control::UsageReport& total =
      totals_.try_emplace({meter_id_, increase.hour, id, increase.database_name}, empty).first->second;
  if (total.compute_start_time_us != counter.cursor.start_time_us) {
    total.compute_start_time_us = counter.cursor.start_time_us;
    total.base_unit_seconds = total.unit_seconds;
    total.base_replica_unit_seconds = total.replica_unit_seconds;
  }
  total.AddUnitSeconds(generation, increase.unit_seconds);
  UnconfirmedUsage& unconfirmed = unconfirmed_[id];
  if (unconfirmed.database_id != id || unconfirmed.generation != generation) unconfirmed = {id, generation};
  std::vector<Increase>& increases = unconfirmed.increases;
  if (increases.size() > unconfirmed.sent_count && increases.back().hour == increase.hour &&
      increases.back().database_name == increase.database_name &&
      increases.back().end_time_us == increase.start_time_us &&
      (std::abs(increases.back().GetUnits() - increase.GetUnits()) < 0.5 ||
       increases.size() >= kMaxIncreaseCount)) {
    increases.back().end_time_us = increase.end_time_us;
    increases.back().unit_seconds += increase.unit_seconds;
  } else {
    increases.push_back(increase);
  }
}

control::UsageProgress UsageMeter::TakeProgress(Time now, bool is_complete) {
  ReopenHoursIfClockWentBack(now);
  const int64_t hour = std::max(now.wall_us / kHourUs, first_open_hour_);
  control::UsageProgress progress{meter_id_, now.monotonic_ns,
                                  std::exchange(progress_hour_, hour) != hour || is_complete};
  if (progress.is_complete) {
    for (const auto& [id, counter] : counters_) changed_ids_.insert(id);
    for (const auto& [id, unconfirmed] : unconfirmed_) changed_ids_.insert(id);
  }
  for (const control::DatabaseId id : std::exchange(changed_ids_, {})) {
    control::UsageRate& rate = progress.rates.emplace_back(control::UsageRate{{id, "", hour, meter_id_}});
    if (const auto entry = counters_.find(id); entry != counters_.end()) {
      Counter& counter = entry->second;
      Advance(counter, now);
      rate.total.database_name = counter.database_name;
      rate.units = counter.is_frozen ? 0 : counter.units;
      rate.generation = counter.generation;
      if (const auto total = totals_.find({meter_id_, hour, id, counter.database_name});
          total != totals_.end())
        rate.total = total->second;
    } else if (unconfirmed_.contains(id)) {
      rate.generation = unconfirmed_.at(id).generation;
    }
  }
  for (auto& [id, unconfirmed] : unconfirmed_) unconfirmed.sent_count = unconfirmed.increases.size();
  return progress;
}

void UsageMeter::ConfirmProgress(const std::vector<control::UsageEnd>& ends) {
  for (const control::UsageEnd& end : ends) {
    // Its compute may still run, and then adds more.
    if (counters_.contains(end.database_id)) changed_ids_.insert(end.database_id);
    const auto entry = unconfirmed_.find(end.database_id);
    if (entry == unconfirmed_.end() || entry->second.generation != end.generation) continue;
    for (const Increase& increase : entry->second.increases) {
      const auto total = totals_.find({meter_id_, increase.hour, end.database_id, increase.database_name});
      if (increase.end_time_us <= end.time_us || total == totals_.end()) continue;
      const double share = static_cast<double>(increase.end_time_us - end.time_us) /
                           static_cast<double>(increase.end_time_us - increase.start_time_us);
      total->second.AddUnitSeconds(end.generation, -increase.unit_seconds * std::min(share, 1.0));
    }
    unconfirmed_.erase(entry);
  }
  for (auto& [id, unconfirmed] : unconfirmed_) {
    const auto sent_count = static_cast<ptrdiff_t>(std::exchange(unconfirmed.sent_count, 0));
    unconfirmed.increases.erase(unconfirmed.increases.begin(), unconfirmed.increases.begin() + sent_count);
  }
  std::erase_if(unconfirmed_, [](const auto& entry) { return entry.second.increases.empty(); });
}

UsageMeter::State UsageMeter::GetState(Time now) {
  ReopenHoursIfClockWentBack(now);
  State state{.meter_id = meter_id_, .time_us = now.wall_us, .first_open_hour = first_open_hour_};
  for (auto& [id, counter] : counters_) {
    Advance(counter, now);
    state.cursors.push_back(counter.cursor);
  }
  for (const auto& [key, total] : totals_) state.totals.push_back(total);
  for (const auto& [id, unconfirmed] : unconfirmed_) state.unconfirmed.push_back(unconfirmed);
  return state;
}

UsageMeter::State UsageMeter::TakeSnapshot(Time now) {
  State state = GetState(now);
  if (now.monotonic_ns < pause_end_ns_ + kProbeWindowNs) return state;
  state.first_open_hour = first_open_hour_ = std::max(first_open_hour_, now.wall_us / kHourUs);
  return state;
}

std::vector<control::UsageReport> UsageMeter::ForgetClosedHours(const State& snapshot) {
  const auto end = totals_.lower_bound({snapshot.meter_id, snapshot.first_open_hour, 0, ""});
  std::vector<control::UsageReport> closed_totals;
  for (auto entry = totals_.begin(); entry != end; entry = totals_.erase(entry))
    closed_totals.push_back(std::move(entry->second));
  return closed_totals;
}

}  // namespace tusker::agent
