// The API's routes that describe databases.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "archive/restore_point.h"
#include "common/status.h"
#include "controller/api_call.h"
#include "controller/copy_health.h"
#include "controller/name_reuse.h"
#include "controller/standby_manager.h"
#include "io/parallel.h"
#include "pgwire/password_fingerprint.h"
#include "pgwire/read_only_login.h"
#include "storage_protocol/copy_comparison.h"

namespace tusker::controller {

using archive::FormatTime;
using nlohmann::json;

namespace {

constexpr size_t kMaxFiberCount = 64;
constexpr int64_t kReplicaTimeoutNs = 500 * kMillisecond;
constexpr int64_t kLogTimeoutNs = 5 * kSecond;

json DescribeSpaceUsage(const control::SpaceUsage& usage) {
  const bool has_transaction = usage.oldest_transaction_pid != 0;
  return {{"storage_used_bytes", usage.used_bytes ? json(*usage.used_bytes) : json()},
          {"undo_bytes", usage.undo_bytes},
          {"oldest_snapshot_lag_bytes", usage.oldest_snapshot_lag_bytes},
          {"oldest_transaction_pid", has_transaction ? json(usage.oldest_transaction_pid) : json()},
          {"oldest_transaction_seconds", has_transaction ? json(usage.oldest_transaction_seconds) : json()}};
}

json DescribeActivity(const control::ComputeActivity& activity) {
  json wait_seconds = json::object();
  for (const auto& [wait, seconds] : activity.wait_seconds) {
    if (seconds > 0) wait_seconds[wait] = seconds;
  }
  return {{"transaction_count", activity.transaction_count},
          {"statement_bucket_counts", activity.statement_latency.bucket_counts},
          {"wait_seconds", wait_seconds}};
}

json DescribeStatus(const control::ComputeStatus& status) {
  return {{"units", status.units},
          {"target_units", status.target_units},
          {"min_units", status.min_units},
          {"max_units", status.max_units},
          {"resize_state", status.resize_state},
          {"resize_reason", status.resize_reason},
          {"buffer_pool_bytes", status.buffer_pool_bytes},
          {"buffer_pool_limit_bytes", status.buffer_pool_limit_bytes},
          {"working_set_bytes", status.working_set_bytes},
          {"memory_used_bytes", status.memory_used_bytes},
          {"memory_cap_bytes", status.memory_cap_bytes},
          {"session_count", status.session_count},
          {"page_hits", status.page_hits},
          {"page_misses", status.page_misses},
          {"unit_seconds", status.unit_seconds}};
}

// Parks.
json DescribeReplica(NodeRegistry& nodes, const DatabaseRecord& record, const StandbyRecord& placement) {
  const std::string& host = placement.host;
  control::ComputeDescription compute;
  if (nodes.IsUp(host))
    compute =
        nodes.CallAgent(host, control::DescribeCompute{record.assignment.database_id}, kReplicaTimeoutNs)
            .value_or(compute);
  const control::ReplicaDescription replica = compute.replica.value_or(control::ReplicaDescription());
  const auto get_if_answered = [&](int64_t value) { return compute.replica ? json(value) : json(); };
  return {{"host", host},
          {"state", replica.is_ready && IsReplicaReady(nodes, record, placement) ? "ready" : "warming"},
          {"pid", get_if_answered(compute.pid)},
          {"units", get_if_answered(compute.status.units)},
          {"lag_bytes", get_if_answered(replica.lag_bytes)},
          {"buffer_pool_bytes", get_if_answered(compute.status.buffer_pool_bytes)},
          {"statement_count", get_if_answered(replica.statement_count)}};
}

// Parks.
json DescribeReplicas(NodeRegistry& nodes, const DatabaseRecord& record) {
  const std::vector<const StandbyRecord*> placements = record.ListReplicas();
  json::array_t replicas(placements.size());
  io::ForEachConcurrently(placements.size(), placements.size(), [&](size_t index) {
    replicas[index] = DescribeReplica(nodes, record, *placements[index]);
  });
  return replicas;
}

}  // namespace

json Api::DescribeDatabase(const DatabaseRecord& record, bool includes_status) {
  constexpr const char* kStateNames[] = {"creating", "ready", "dropped", "purging"};
  const control::Assignment& assignment = record.assignment;
  json description = {{"name", assignment.database_name},
                      {"id", fmt::format("{:016x}", assignment.database_id)},
                      {"state", kStateNames[static_cast<int>(record.state)]},
                      {"host", record.host},
                      {"generation", assignment.generation},
                      {"min_units", assignment.min_units},
                      {"max_units", assignment.max_units},
                      {"configured_min_units", assignment.min_units},
                      {"configured_max_units", assignment.max_units},
                      {"min_replicas", assignment.min_replicas},
                      {"max_replicas", assignment.min_replicas},
                      {"hold_seconds", assignment.hold_seconds},
                      {"cpu_percent", assignment.cpu_percent}};
  if (archives_.IsEnabled()) description["archive_retention_seconds"] = record.archive_retention_seconds;
  if (assignment.storage_quota_bytes != 0)
    description["storage_quota_bytes"] = assignment.storage_quota_bytes;
  for (const storage::Member& member : assignment.members)
    description["storage_nodes"].push_back(member.name);
  if (record.state == DatabaseState::kDropped) description["drop_time"] = FormatTime(record.drop_time_us);
  if (const std::string delay = fleet_.DescribePurgeDelay(record); !delay.empty())
    description.update(
        {{"state", record.purge_request_time_us != 0 ? "purging" : "dropped"}, {"waiting_for", delay}});
  if (!includes_status || record.state != DatabaseState::kReady) return description;
  if (const std::string risk = fleet_.DescribeScheduleRisk(record); !risk.empty())
    description["schedule_risk"] = risk;
  const control::ComputeDescription compute = fleet_.DescribeCompute(record, false);
  description["pid"] = compute.pid != 0 ? json(compute.pid) : json();
  description["is_outdated"] = compute.is_outdated;
  description["replicas"] = DescribeReplicas(nodes_, record);
  if (record.is_rebuilding) {
    description.update(
        {{"state", "starting"}, {"waiting_for", membership_.DescribeRebuild(assignment.database_id)}});
  } else if (record.is_assignment_withheld) {
    const absl::Status status = CheckDroppedWritersHaveEnded(store_, nodes_, assignment.database_name);
    description.update({{"state", "starting"},
                        {"waiting_for", status.ok() ? compute.waiting_for : GetStatusMessage(status)}});
  } else if (compute.waiting_for.empty()) {
    description.update(DescribeStatus(compute.status));
    if (compute.activity) description["activity"] = DescribeActivity(*compute.activity);
    if (compute.space_usage) description.update(DescribeSpaceUsage(*compute.space_usage));
    if (const std::string stall = fleet_.DescribeStall(record); !stall.empty())
      description.update({{"state", "stalled"}, {"waiting_for", stall}});
  } else {
    description.update({{"state", "starting"}, {"waiting_for", compute.waiting_for}});
  }
  return description;
}

Api::Result Api::ListDatabases(const Call& call) {
  std::vector<DatabaseRecord> records;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (call.token.CoversDatabase(record.assignment.database_name) &&
        record.state != DatabaseState::kPurging &&
        (record.purge_request_time_us == 0 || !fleet_.DescribePurgeDelay(record).empty()))
      records.push_back(record);
  }
  std::sort(records.begin(), records.end(), [](const auto& left, const auto& right) {
    return left.assignment.database_name < right.assignment.database_name;
  });
  const bool includes_status = GetBooleanParameter(call.query, "status");
  std::vector<json> databases(records.size());
  io::ForEachConcurrently(records.size(), kMaxFiberCount, [&](size_t index) {
    databases[index] = DescribeDatabase(records[index], includes_status);
  });
  return json{{"databases", databases}};
}

Api::Result Api::GetDatabase(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  json description = DescribeDatabase(record, true);
  description["copies"] = DescribeCopies(nodes_, record.assignment, description.at("state") == "stalled");
  // Any client gets the salt at its login.
  if (std::ranges::none_of(store_.GetNodes(), [&](const auto& entry) {
        return entry.second.role == control::NodeRole::kGateway && nodes_.IsUp(entry.first) &&
               entry.second.protocol_version < pgwire::kReadOnlyLoginPeerVersion;
      }))
    description["read_only_salt"] = EncodeBase64(record.verifier.salt);
  // The record of an etcd snapshot may have an earlier password.
  if (store_.IsRecordCurrent(record.assignment.database_id))
    description["password_fingerprint"] = pgwire::MakePasswordFingerprint(record.verifier);
  if (json slices = slices_.DescribeSlices(record.assignment.database_id); !slices.is_null())
    description["slices"] = std::move(slices);
  if (std::string obstacle = slices_.GetSlicingObstacle(record.assignment.database_id); !obstacle.empty())
    description["slicing_obstacle"] = std::move(obstacle);
  return description;
}

Api::Result Api::GetLog(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  control::ReadComputeLog request{record.assignment.database_id};
  if (!absl::SimpleAtoi(call.query.value("lines", "100"), &request.max_line_count))
    return absl::InvalidArgumentError("lines must be a count");
  const auto lines = nodes_.CallAgent(record.host, request, kLogTimeoutNs);
  if (lines.ok()) return json{{"host", record.host}, {"text", lines->text}};
  return absl::FailedPreconditionError(
      fmt::format("cannot read the log on host {}: {}", record.host, GetStatusMessage(lines.status())));
}

Api::Result Api::CompareCopies(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  const auto comparison =
      storage::CompareCopies(nodes_.GetChannels(), record.assignment.members, record.assignment.database_id);
  if (!comparison.ok())
    return absl::FailedPreconditionError("the copies cannot be compared: " +
                                         GetStatusMessage(comparison.status()));
  return json{{"page_count", comparison->page_count},
              {"differing_page_count", comparison->differing_page_count},
              {"repaired_page_count", comparison->repaired_page_count},
              {"first_difference", comparison->first_difference}};
}

Api::Result Api::GetHistory(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  const control::ComputeDescription compute = fleet_.DescribeCompute(record, true);
  if (!compute.waiting_for.empty())
    return absl::FailedPreconditionError("the database is not serving: " + compute.waiting_for);
  json events = json::array();
  for (const control::ResizeEvent& event : compute.history) {
    events.push_back({{"time", FormatTime(event.time_us)},
                      {"old_units", event.old_units},
                      {"new_units", event.new_units},
                      {"reason", event.reason}});
  }
  return json{{"history", events}};
}

}  // namespace tusker::controller
