// What the resizing scenarios share.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/load/load_run.h"

namespace tusker::bench {

struct Resize {
  double time_seconds;  // Since the ResizeLog was created.
  int old_units;
  int new_units;
};

// Reads tusker_resize_history. That keeps only the latest rows, so call Update at least every minute.
class ResizeLog {
 public:
  explicit ResizeLog(const Target& target);

  const std::vector<Resize>& Update();
  // The present, on the clock of Resize::time_seconds.
  double GetTimeSeconds();

 private:
  Connection connection_;
  const std::string start_time_;
  std::string last_time_;
  std::vector<Resize> resizes_;
};

// Throws unless the database's host can grant `units`.
void RequireUnits(const Target& target, int units);
// Leaves the database at 1 unit, as after a long idle time, with these bounds.
void CoolDown(const Target& target, int min_units, int max_units);

// Counted from when a schedule takes effect.
inline constexpr int kPrewarmAllowanceSeconds = 10;
// Returns the API path of the schedule, which takes effect at once and outlasts a load of `load_seconds`.
std::string CreateSchedule(const Target& target, int units, int load_seconds, const std::string& prewarm_sql);
// Waits until the statements of all of the database's schedules have run. Throws if one fails, or at the
// timeout.
void WaitUntilPrewarmed(const Target& target, int64_t timeout_ns);

// The size of the accounts table for --scale and --data-mib.
int64_t GetTableBytes(const BenchOptions& options, int64_t small_scale_bytes);

double GetMeanWorkingSetMib(const LoadResult& result, int first_second, int end_second);
// For how many seconds from `first_second` on the p99 of a second was last above `limit_ms`.
int MeasureRecoverySeconds(const LoadResult& result, int first_second, double limit_ms,
                           int end_second = INT32_MAX);
// The time from `first_second` until the size was at most `units`, or nothing if it never was.
std::optional<int> MeasureShrinkSeconds(const LoadResult& result, int first_second, int units);

}  // namespace tusker::bench
