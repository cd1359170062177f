#include "bench/scenarios/resize_control.h"

#include <absl/time/clock.h>
#include <fmt/core.h>

#include "io/fiber.h"

namespace tusker::bench {

ResizeLog::ResizeLog(const Target& target)
    : connection_(target.GetUrl()),
      start_time_(connection_.Execute("SELECT clock_timestamp()").GetText()),
      last_time_(start_time_) {}

const std::vector<Resize>& ResizeLog::Update() {
  const QueryResult rows = connection_.Execute(
      fmt::format("SELECT extract(epoch FROM resized_at - '{}'), old_units, new_units, resized_at "
                  "FROM tusker_resize_history WHERE resized_at > '{}' ORDER BY resized_at",
                  start_time_, last_time_));
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    resizes_.push_back({std::atof(rows.GetText(row, 0)), static_cast<int>(rows.GetInteger(row, 1)),
                        static_cast<int>(rows.GetInteger(row, 2))});
    last_time_ = rows.GetText(row, 3);
  }
  return resizes_;
}

double ResizeLog::GetTimeSeconds() {
  return std::atof(
      connection_.Execute(fmt::format("SELECT extract(epoch FROM clock_timestamp() - '{}')", start_time_))
          .GetText());
}

void RequireUnits(const Target& target, int units) {
  if (target.GetAvailableUnits() < units) {
    throw std::runtime_error(
        fmt::format("this scenario needs {} units, and the host has {}; see `tusker up --host-units`", units,
                    target.GetAvailableUnits()));
  }
}

void CoolDown(const Target& target, int min_units, int max_units) {
  target.SetBounds(1, 1, /*waits=*/true);
  io::SleepFor(3 * kSecond);  // The averages of CPU use and page accesses decay.
  target.SetBounds(min_units, max_units, /*waits=*/true);
}

std::string CreateSchedule(const Target& target, int units, int load_seconds,
                           const std::string& prewarm_sql) {
  const std::string path = admin::ApiClient::GetDatabasePath(target.GetName()) + "/schedules";
  const auto format_time = [](absl::Duration delay) {
    return absl::FormatTime(absl::Now() + delay, absl::UTCTimeZone());
  };
  const nlohmann::json schedule =
      target.GetApi().Call("POST", path,
                           {{"start_time", format_time(absl::Seconds(kPrewarmAllowanceSeconds))},
                            {"end_time", format_time(absl::Seconds(load_seconds) + absl::Minutes(10))},
                            {"units", units},
                            {"prewarm_sql", prewarm_sql}});
  const nlohmann::json& id = schedule.at("id");
  return path + "/" + (id.is_string() ? id.get<std::string>() : id.dump());
}

void WaitUntilPrewarmed(const Target& target, int64_t timeout_ns) {
  const std::string path = admin::ApiClient::GetDatabasePath(target.GetName()) + "/schedules";
  for (const int64_t deadline_ns = io::GetMonotonicNs() + timeout_ns; io::GetMonotonicNs() < deadline_ns;
       io::SleepFor(200 * kMillisecond)) {
    bool has_finished = true;
    const nlohmann::json schedules = target.GetApi().Call("GET", path).at("schedules");
    for (const nlohmann::json& schedule : schedules) {
      const nlohmann::json state = schedule.value("prewarm", nlohmann::json());
      if (state == "failed")
        throw std::runtime_error("prewarming failed: " + schedule.at("prewarm_error").dump());
      has_finished &= state.is_null() || state == "succeeded";
    }
    if (has_finished) return;
  }
  throw std::runtime_error(fmt::format("prewarming did not finish within {} s", timeout_ns / kSecond));
}

int64_t GetTableBytes(const BenchOptions& options, int64_t small_scale_bytes) {
  if (!options.is_full_scale) return small_scale_bytes;
  return options.data_bytes > 0 ? options.data_bytes : 4 * kGiB;
}

double GetMeanWorkingSetMib(const LoadResult& result, int first_second, int end_second) {
  double total_bytes = 0;
  for (int index = first_second; index < end_second; ++index) {
    total_bytes += static_cast<double>(result.seconds[index].server.working_set_bytes);
  }
  return total_bytes / (end_second - first_second) / kMiB;
}

int MeasureRecoverySeconds(const LoadResult& result, int first_second, double limit_ms, int end_second) {
  int last_slow_second = first_second - 1;
  for (int second = first_second; second < std::min<int>(end_second, std::ssize(result.seconds)); ++second) {
    if (result.seconds[second].GetAllLatencies().GetQuantileMs(0.99) > limit_ms) last_slow_second = second;
  }
  return last_slow_second + 1 - first_second;
}

std::optional<int> MeasureShrinkSeconds(const LoadResult& result, int first_second, int units) {
  for (int second = first_second; second < std::ssize(result.seconds); ++second) {
    const int present_units = result.seconds[second].server.units;
    if (present_units > 0 && present_units <= units) return second + 1 - first_second;
  }
  return std::nullopt;
}

}  // namespace tusker::bench
