// The API's routes for billed usage.
#include <fmt/core.h>

#include "archive/restore_point.h"
#include "common/status.h"
#include "controller/api_call.h"

namespace tusker::controller {

using archive::FormatTime;
using nlohmann::json;

namespace {

constexpr int64_t kMaxReportDelayUs = kMicrosecondsPerHour;

// The hours that overlap the query's period, which is the last 24 hours by default.
std::pair<int64_t, int64_t> ParseHours(const json& query) {
  const int64_t end_time_us =
      query.contains("end_time") ? ParseTimeUs(query, "end_time") : io::GetSystemClock().GetWallTimeUs();
  const int64_t start_time_us = query.contains("start_time") ? ParseTimeUs(query, "start_time")
                                                             : end_time_us - 24 * kMicrosecondsPerHour;
  if (start_time_us >= end_time_us) throw std::invalid_argument("start_time must be before end_time");
  return {start_time_us / kMicrosecondsPerHour, (end_time_us - 1) / kMicrosecondsPerHour + 1};
}

json DescribeUsage(const UsageEntry& entry) {
  return {{"name", entry.database_name},
          {"id", fmt::format("{:016x}", entry.database_id)},
          {"unit_seconds", static_cast<double>(entry.unit_milliseconds) / 1000},
          {"replica_unit_seconds", static_cast<double>(entry.replica_unit_milliseconds) / 1000},
          {"stored_bytes", entry.stored_bytes}};
}

// Lists in `reply` the hours of which etcd may have lost usage.
void AddLostPeriods(const std::vector<RollbackDetector::Period>& periods, int64_t first_hour,
                    int64_t end_hour, json& reply) {
  for (const RollbackDetector::Period& period : periods) {
    // The first reports after the snapshot may have been about the hour before.
    const int64_t start_hour =
        std::max(first_hour, (period.start_time_us - kMaxReportDelayUs) / kMicrosecondsPerHour);
    const int64_t last_hour = std::min(end_hour - 1, period.end_time_us / kMicrosecondsPerHour);
    if (start_hour > last_hour) continue;
    reply["incomplete_periods"].push_back({{"start_time", FormatTime(start_hour * kMicrosecondsPerHour)},
                                           {"end_time", FormatTime((last_hour + 1) * kMicrosecondsPerHour)}});
  }
}

}  // namespace

Api::Result Api::GetHourlyUsage(const Call& call) {
  if (call.arguments[0].empty()) return absl::InvalidArgumentError("the database name is empty");
  const auto [first_hour, end_hour] = ParseHours(call.query);
  json hours = json::array();
  TUSKER_RETURN_IF_ERROR(
      usage_.ReadUsage(call.arguments[0], first_hour, end_hour, [&](int64_t hour, const UsageEntry& entry) {
        hours.emplace_back(DescribeUsage(entry))["hour"] = FormatTime(hour * kMicrosecondsPerHour);
      }));
  // A purged database keeps its usage.
  if (hours.empty()) TUSKER_RETURN_IF_ERROR(fleet_.GetReadyDatabase(call.arguments[0]).status());
  TUSKER_ASSIGN_OR_RETURN(const auto lost_periods, rollbacks_.ListLostPeriods());
  json reply = {{"usage", hours}};
  AddLostPeriods(lost_periods, first_hour, end_hour, reply);
  return reply;
}

Api::Result Api::GetTotalUsage(const Call& call) {
  const auto [first_hour, end_hour] = ParseHours(call.query);
  struct Total {
    UsageEntry usage;
    int64_t last_hour = 0;
    absl::btree_map<int64_t, uint64_t> stored_bytes_by_hour;
  };
  // A renamed database has entries under both names, in one hour too. The total has the latest name.
  std::map<control::DatabaseId, Total> totals;
  TUSKER_RETURN_IF_ERROR(
      usage_.ReadUsage("", first_hour, end_hour, [&](int64_t hour, const UsageEntry& entry) {
        Total& total = totals[entry.database_id];
        total.last_hour = std::max(total.last_hour, hour);
        total.usage = {entry.database_id,
                       hour == total.last_hour ? entry.database_name : total.usage.database_name,
                       std::max(total.usage.stored_bytes, entry.stored_bytes),
                       total.usage.unit_milliseconds + entry.unit_milliseconds,
                       total.usage.replica_unit_milliseconds + entry.replica_unit_milliseconds};
        uint64_t& stored_bytes = total.stored_bytes_by_hour[hour];
        stored_bytes = std::max(stored_bytes, entry.stored_bytes);
      }));
  std::vector<json> databases;
  for (auto& [id, total] : totals) {
    if (const DatabaseRecord* record = store_.FindDatabase(id))
      total.usage.database_name = record->assignment.database_name;
    if (!call.token.CoversDatabase(total.usage.database_name)) continue;
    uint64_t stored_byte_hours = 0;
    for (const auto& [hour, stored_bytes] : total.stored_bytes_by_hour) stored_byte_hours += stored_bytes;
    databases.emplace_back(DescribeUsage(total.usage))["stored_byte_hours"] = stored_byte_hours;
  }
  std::stable_sort(databases.begin(), databases.end(),
                   [](const json& left, const json& right) { return left.at("name") < right.at("name"); });
  TUSKER_ASSIGN_OR_RETURN(const auto lost_periods, rollbacks_.ListLostPeriods());
  json reply = {{"usage", databases}};
  AddLostPeriods(lost_periods, first_hour, end_hour, reply);
  return reply;
}

}  // namespace tusker::controller
