#include "agent/usage_meter.h"

#include <algorithm>

namespace tusker::agent {
namespace {

constexpr int64_t kHourUs = 3600 * kSecond / kMicrosecond;

}  // namespace

UsageMeter::UsageMeter(const State& state)
    : meter_id_(state.meter_id), loaded_time_us_(state.time_us), first_open_hour_(state.first_open_hour) {
  for (const Cursor& cursor : state.cursors) counters_[cursor.database_id].cursor = cursor;
  for (const control::UsageReport& total : state.totals)
    totals_[{total.hour, total.database_id, total.database_name}] = total;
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
  counter.units = report.held_units;
  counter.reported_unit_seconds = report.unit_seconds;
  counter.report_time_ns = now.monotonic_ns;
  Advance(counter, now);
}

void UsageMeter::Suspend(control::DatabaseId id, Time now) {
  const auto entry = counters_.find(id);
  if (entry == counters_.end()) return;
  Advance(entry->second, now);
  entry->second.units = 0;
}

void UsageMeter::Remove(control::DatabaseId id, Time now) {
  Suspend(id, now);
  counters_.erase(id);
}

// The increase is spread evenly over the wall-clock time since the last one.
void UsageMeter::Advance(Counter& counter, Time now) {
  Cursor& cursor = counter.cursor;
  const double unit_seconds =
      counter.reported_unit_seconds +
      counter.units * static_cast<double>(now.monotonic_ns - counter.report_time_ns) / kSecond;
  if (counter.units == 0 || unit_seconds <= cursor.unit_seconds) return;
  const double increase = unit_seconds - std::exchange(cursor.unit_seconds, unit_seconds);
  // A counter rises by at least one a second, which bounds the interval if the wall clock has jumped.
  const int64_t start_us =
      std::clamp(std::exchange(cursor.time_us, now.wall_us),
                 now.wall_us - 1 - static_cast<int64_t>(increase * 1e6), now.wall_us - 1);
  for (int64_t hour = start_us / kHourUs; hour * kHourUs < now.wall_us; ++hour) {
    const int64_t overlap_us =
        std::min(now.wall_us, (hour + 1) * kHourUs) - std::max(start_us, hour * kHourUs);
    const int64_t open_hour = std::max(hour, first_open_hour_);
    const control::UsageReport empty{cursor.database_id, counter.database_name, open_hour, meter_id_};
    totals_.try_emplace({open_hour, cursor.database_id, counter.database_name}, empty)
        .first->second.unit_seconds +=
        increase * static_cast<double>(overlap_us) / static_cast<double>(now.wall_us - start_us);
  }
}

UsageMeter::State UsageMeter::TakeSnapshot(Time now) {
  State state{.meter_id = meter_id_, .time_us = now.wall_us};
  for (auto& [id, counter] : counters_) {
    Advance(counter, now);
    state.cursors.push_back(counter.cursor);
  }
  state.first_open_hour = first_open_hour_ = std::max(first_open_hour_, now.wall_us / kHourUs);
  for (const auto& [key, total] : totals_) state.totals.push_back(total);
  return state;
}

void UsageMeter::ForgetClosedHours(const State& snapshot) {
  totals_.erase(totals_.begin(), totals_.lower_bound({snapshot.first_open_hour, 0, ""}));
}

}  // namespace tusker::agent
