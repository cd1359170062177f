// The API's routes for scheduled sizes.
#include <absl/strings/numbers.h>

#include "archive/restore_point.h"
#include "common/status.h"
#include "controller/api_call.h"

namespace tusker::controller {

using archive::FormatTime;
using nlohmann::json;

namespace {

json DescribeSchedule(const control::Schedule& schedule) {
  return {{"id", schedule.id},
          {"start_time", FormatTime(schedule.start_time_us)},
          {"end_time", FormatTime(schedule.end_time_us)},
          {"units", schedule.units},
          {"prewarm_sql", schedule.GetPrewarmSql()},
          {"is_prewarm_restricted", schedule.IsPrewarmRestricted()}};
}

json DescribePrewarm(const control::Schedule& schedule, const control::ComputeDescription& compute,
                     TokenScope scope) {
  if (schedule.GetPrewarmSql().empty()) return json::object();
  const std::vector<control::PrewarmOutcome>& outcomes = compute.status.prewarm_outcomes;
  const auto outcome = std::ranges::find(outcomes, schedule.id, &control::PrewarmOutcome::schedule_id);
  if (outcome == outcomes.end()) return {{"prewarm", compute.waiting_for.empty() ? "pending" : "unknown"}};
  if (outcome->error_message.empty()) return {{"prewarm", outcome->state}, {"prewarm_error", nullptr}};
  // A statement can put a row's value into its message and its SQLSTATE, and choose the failing line by one.
  return {
      {"prewarm", outcome->state},
      {"prewarm_error", scope == TokenScope::kAdmin ? outcome->error_message
                                                    : "only a token with the scope admin sees the error"}};
}

}  // namespace

Api::Result Api::ListSchedules(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  const bool has_prewarm = std::ranges::any_of(
      record.assignment.schedules,
      [](const control::Schedule& schedule) { return !schedule.GetPrewarmSql().empty(); });
  const auto compute = has_prewarm ? fleet_.DescribeCompute(record, false) : control::ComputeDescription();
  json schedules = json::array();
  for (const control::Schedule& schedule : record.assignment.schedules) {
    if (schedule.end_time_us <= io::GetSystemClock().GetWallTimeUs()) continue;
    schedules.emplace_back(DescribeSchedule(schedule))
        .update(DescribePrewarm(schedule, compute, call.token.scope));
    if (std::ranges::count(record.lost_prewarm_schedule_ids, schedule.id) > 0) {
      schedules.back().update({{"prewarm", "failed"},
                               {"prewarm_error", "its statements were lost with etcd; schedule it again"}});
    }
  }
  return json{{"schedules", schedules}};
}

Api::Result Api::AddSchedule(const Call& call) {
  control::Schedule schedule{.id = call.receipt.schedule_id,
                             .start_time_us = ParseTimeUs(call.body, "start_time"),
                             .end_time_us = ParseTimeUs(call.body, "end_time"),
                             .units = GetOptionalInteger(call.body, "units").value_or(0)};
  (call.token.scope == TokenScope::kAdmin ? schedule.prewarm_sql : schedule.restricted_prewarm_sql) =
      call.body.value("prewarm_sql", "");
  if (!call.is_applied) {
    TUSKER_ASSIGN_OR_RETURN(schedule.id, fleet_.AddSchedule(call.arguments[0], schedule, call.receipt));
  }
  return DescribeSchedule(schedule);
}

Api::Result Api::RemoveSchedule(const Call& call) {
  uint64_t id = 0;
  if (!absl::SimpleAtoi(call.arguments[1], &id))
    return absl::InvalidArgumentError("a schedule's id is an integer");
  return MakeEmptyReply(fleet_.RemoveSchedule(call.arguments[0], id, call.receipt));
}

}  // namespace tusker::controller
