// Turns the computes' unit-second counters into hourly totals. Does no I/O.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "control/controller_messages.h"

namespace tusker::agent {

// A compute counts by itself, and reports its counter when its size changes. The meter extrapolates between
// reports, and its saved state says how far each counter has been billed. So the time during which no agent
// ran is billed afterwards, and nothing is billed twice.
class UsageMeter {
 public:
  struct Time {
    int64_t wall_us = 0;
    int64_t monotonic_ns = 0;
  };

  // How much of one process's counter is included in the totals.
  struct Cursor {
    control::DatabaseId database_id = 0;
    int64_t start_time_us = 0;
    double unit_seconds = 0;
    int64_t time_us = 0;
    TUSKER_FIELDS(database_id, start_time_us, unit_seconds, time_us)
  };

  struct Increase {
    int64_t hour = 0;
    std::string database_name;
    int64_t start_time_us = 0;
    int64_t end_time_us = 0;
    double unit_seconds = 0;
    TUSKER_FIELDS(hour, database_name, start_time_us, end_time_us, unit_seconds)

    double GetUnits() const { return unit_seconds * 1e6 / static_cast<double>(end_time_us - start_time_us); }
  };

  // What a compute has added to the totals since the controller last confirmed its generation.
  struct UnconfirmedUsage {
    control::DatabaseId database_id = 0;
    uint64_t generation = 0;
    std::vector<Increase> increases;
    size_t sent_count = 0;  // The first ones, which the last progress covers. Not saved.
    TUSKER_FIELDS(database_id, generation, increases)
  };

  struct State {
    uint64_t meter_id = 0;
    int64_t time_us = 0;
    int64_t first_open_hour = 0;  // The totals of earlier hours never change.
    std::vector<Cursor> cursors;
    std::vector<control::UsageReport> totals;
    std::vector<UnconfirmedUsage> unconfirmed;
    TUSKER_FIELDS(meter_id, time_us, first_open_hour, cursors, totals, unconfirmed)
  };

  explicit UsageMeter(const State& state);

  void Record(const std::string& database_name, const control::ComputeReport& report, Time now);
  // For a report of `time_us` that a compute has left behind. It may be outdated, and is not extrapolated.
  void RecordPast(const std::string& database_name, const control::ComputeReport& report, int64_t time_us);
  // The compute may have exited, so its counter is no longer extrapolated.
  void Suspend(control::DatabaseId id, Time now);
  void Remove(control::DatabaseId id, Time now);

  // The agent has not run since `start_ns`, so any compute may have ended unnoticed. Each counter is billed
  // up to then, and is frozen until ConfirmRunning or RecordPast.
  void RecordPause(int64_t start_ns, Time now);
  // The compute has answered a probe that was sent at `probe_time_ns`.
  void ConfirmRunning(control::DatabaseId id, int64_t probe_time_ns, Time now);
  bool IsFrozen(control::DatabaseId id) const { return counters_.contains(id) && counters_.at(id).is_frozen; }

  size_t GetCounterCount() const { return counters_.size(); }
  // Brings the totals up to `now`.
  State GetState(Time now);
  // The same, and closes the hours before `now`. Save the result before reporting its totals.
  State TakeSnapshot(Time now);
  // The controller has stored the totals of `snapshot`. Returns those of its closed hours.
  std::vector<control::UsageReport> ForgetClosedHours(const State& snapshot);

  // The result is complete if that is requested, or if the hour has changed.
  control::UsageProgress TakeProgress(Time now, bool is_complete);
  // The controller has answered the last progress. Takes back the usage after each of `ends`. Earlier usage
  // becomes final.
  void ConfirmProgress(const std::vector<control::UsageEnd>& ends);
  bool HasProgress() const { return !counters_.empty() || !unconfirmed_.empty(); }

 private:
  // The meter, hour, database and name.
  using TotalKey = std::tuple<uint64_t, int64_t, control::DatabaseId, std::string>;

  struct Counter {
    Cursor cursor;
    std::string database_name;
    uint64_t generation = 0;
    int units = 0;  // Zero while suspended.
    double reported_unit_seconds = 0;
    int64_t report_time_ns = 0;
    bool is_frozen = false;
  };

  void ReopenHoursIfClockWentBack(Time now);
  void Advance(Counter& counter, Time now);
  void AddIncrease(const Counter& counter, const Increase& increase);

  uint64_t meter_id_;
  const int64_t loaded_time_us_;
  int64_t first_open_hour_;
  std::map<control::DatabaseId, Counter> counters_;
  std::map<TotalKey, control::UsageReport> totals_;
  std::map<control::DatabaseId, UnconfirmedUsage> unconfirmed_;
  std::set<control::DatabaseId> changed_ids_;  // Since the last progress.
  int64_t progress_hour_ = 0;
  int64_t pause_end_ns_ = INT64_MIN;
};

}  // namespace tusker::agent
