// Turns the computes' unit-second counters into hourly totals. Does no I/O.
#pragma once

#include <map>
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

  struct State {
    uint64_t meter_id = 0;
    int64_t time_us = 0;
    int64_t first_open_hour = 0;  // The totals of earlier hours never change.
    std::vector<Cursor> cursors;
    std::vector<control::UsageReport> totals;
    TUSKER_FIELDS(meter_id, time_us, first_open_hour, cursors, totals)
  };

  explicit UsageMeter(const State& state);

  void Record(const std::string& database_name, const control::ComputeReport& report, Time now);
  // The compute may have exited, so its counter is no longer extrapolated.
  void Suspend(control::DatabaseId id, Time now);
  void Remove(control::DatabaseId id, Time now);

  // Brings the totals up to `now`. Save the result before reporting its totals.
  State TakeSnapshot(Time now);
  // The controller has stored the totals of `snapshot`.
  void ForgetClosedHours(const State& snapshot);

 private:
  struct Counter {
    Cursor cursor;
    std::string database_name;
    int units = 0;  // Zero while suspended.
    double reported_unit_seconds = 0;
    int64_t report_time_ns = 0;
  };

  void Advance(Counter& counter, Time now);

  const uint64_t meter_id_;
  const int64_t loaded_time_us_;
  int64_t first_open_hour_;
  std::map<control::DatabaseId, Counter> counters_;
  // By hour, database and name.
  std::map<std::tuple<int64_t, control::DatabaseId, std::string>, control::UsageReport> totals_;
};

}  // namespace tusker::agent
