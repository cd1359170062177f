#include "controller/api.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "archive/restore_point.h"
#include "common/crypto.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "controller/clone_plan.h"
#include "controller/copy_health.h"
#include "controller/erasure_check.h"
#include "controller/name_reuse.h"
#include "controller/standby_manager.h"
#include "io/parallel.h"
#include "service/database_url.h"
#include "storage_protocol/copy_comparison.h"

namespace tusker::controller {

using archive::FormatTime;
using control::NodeRole;
using nlohmann::json;

struct Api::Call {
  std::vector<std::string> arguments;  // The path's segments that match "*".
  json query;                          // An object of strings.
  json body;
  Receipt receipt;
  bool is_applied = false;  // An earlier attempt has made the change, and stored `receipt`.
  std::string password;     // For a request that needs a new one. It is the same for every attempt.
};

namespace {

constexpr int kMaxJsonDepth = 16;
constexpr size_t kMaxFiberCount = 64;
constexpr size_t kSecretBytes = 16;
constexpr int64_t kReplicaTimeoutNs = 500 * kMillisecond;
constexpr int64_t kLogTimeoutNs = 5 * kSecond;
constexpr char kUnfencedWarning[] =
    "its agent is down and its storage nodes have not fenced it yet, so its compute may still serve";

int GetHttpStatus(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kInvalidArgument:
      return 400;
    case absl::StatusCode::kUnauthenticated:
      return 401;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kAlreadyExists:
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kResourceExhausted:
      return 409;
    case absl::StatusCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

bool MatchPath(const std::string& pattern, const std::string& path, std::vector<std::string>& arguments) {
  const std::vector<std::string> expected = absl::StrSplit(pattern, '/');
  const std::vector<std::string> actual = absl::StrSplit(path, '/');
  arguments.clear();
  return std::equal(expected.begin(), expected.end(), actual.begin(), actual.end(),
                    [&](const auto& left, const auto& right) {
                      if (left == "*") arguments.push_back(service::DecodePercentEscapes(right));
                      return left == "*" || left == right;
                    });
}

std::optional<int> GetOptionalInteger(const json& object, const char* name) {
  if (!object.contains(name)) return std::nullopt;
  const json& value = object.at(name);
  if (!value.is_number_integer() || value != value.get<int>()) {
    throw std::invalid_argument(fmt::format("{} must be a 32-bit integer", name));
  }
  return value.get<int>();
}

int64_t ParseTimeUs(const json& object, const char* name) {
  absl::Time time;
  std::string error;
  if (!absl::ParseTime(absl::RFC3339_full, object.at(name).get<std::string>(), &time, &error) ||
      time < absl::UnixEpoch() || time == absl::InfiniteFuture()) {
    throw std::invalid_argument(fmt::format("{} must be an RFC 3339 time after 1970", name));
  }
  return absl::ToUnixMicros(time);
}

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

json DescribeSchedule(const control::Schedule& schedule) {
  return {{"id", schedule.id},
          {"start_time", FormatTime(schedule.start_time_us)},
          {"end_time", FormatTime(schedule.end_time_us)},
          {"units", schedule.units},
          {"prewarm_sql", schedule.prewarm_sql}};
}

json DescribePrewarm(const control::Schedule& schedule, const control::ComputeDescription& compute) {
  if (schedule.prewarm_sql.empty()) return json::object();
  const std::vector<control::PrewarmOutcome>& outcomes = compute.status.prewarm_outcomes;
  const auto outcome = std::ranges::find(outcomes, schedule.id, &control::PrewarmOutcome::schedule_id);
  if (outcome == outcomes.end()) return {{"prewarm", compute.waiting_for.empty() ? "pending" : "unknown"}};
  return {{"prewarm", outcome->state},
          {"prewarm_error", outcome->error_message.empty() ? json() : json(outcome->error_message)}};
}

json DescribeSpaceUsage(const control::SpaceUsage& usage) {
  const bool has_transaction = usage.oldest_transaction_pid != 0;
  return {{"storage_used_bytes", usage.used_bytes ? json(*usage.used_bytes) : json()},
          {"undo_bytes", usage.undo_bytes},
          {"oldest_snapshot_lag_bytes", usage.oldest_snapshot_lag_bytes},
          {"oldest_transaction_pid", has_transaction ? json(usage.oldest_transaction_pid) : json()},
          {"oldest_transaction_seconds", has_transaction ? json(usage.oldest_transaction_seconds) : json()}};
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
json DescribeReplicas(NodeRegistry& nodes, const DatabaseRecord& record) {
  const std::string& host = record.standby.host;
  if (host.empty()) return json::array();
  control::ComputeDescription compute;
  if (nodes.IsUp(host))
    compute =
        nodes.CallAgent(host, control::DescribeCompute{record.assignment.database_id}, kReplicaTimeoutNs)
            .value_or(compute);
  const control::ReplicaDescription replica = compute.replica.value_or(control::ReplicaDescription());
  const auto get_if_answered = [&](int64_t value) { return compute.replica ? json(value) : json(); };
  return json::array({{{"host", host},
                       {"state", replica.is_ready && HasReadyStandby(nodes, record) ? "ready" : "warming"},
                       {"pid", get_if_answered(compute.pid)},
                       {"units", get_if_answered(compute.status.units)},
                       {"lag_bytes", get_if_answered(replica.lag_bytes)},
                       {"buffer_pool_bytes", get_if_answered(compute.status.buffer_pool_bytes)},
                       {"statement_count", 0}}});  // A standby runs none.
}

absl::StatusOr<json> MakeEmptyReply(const absl::Status& status) {
  TUSKER_RETURN_IF_ERROR(status);
  return json::object();
}

absl::StatusOr<json> MakeIdReply(const absl::StatusOr<control::DatabaseId>& id) {
  TUSKER_RETURN_IF_ERROR(id.status());
  return json{{"id", fmt::format("{:016x}", *id)}};
}

absl::StatusOr<json> MakeHandoverReply(const absl::Status& status) {
  if (absl::IsAborted(status)) return json{{"waiting_for", GetStatusMessage(status)}};
  return MakeEmptyReply(status);
}

// Appends the fields that ParseSettings reads.
std::string AddSettingFields(const std::string& fields) {
  return fields +
         " min_units max_units storage_quota_mib hold_seconds cpu_percent archive_retention_seconds "
         "min_replicas max_replicas";
}

DatabaseSettings ParseSettings(const json& body) {
  return {
      GetOptionalInteger(body, "min_units"),         GetOptionalInteger(body, "max_units"),
      GetOptionalInteger(body, "storage_quota_mib"), GetOptionalInteger(body, "hold_seconds"),
      GetOptionalInteger(body, "cpu_percent"),       GetOptionalInteger(body, "archive_retention_seconds"),
      GetOptionalInteger(body, "min_replicas"),      GetOptionalInteger(body, "max_replicas")};
}

// `accepted_names` is separated by spaces.
absl::Status CheckKeys(const json& object, const std::string& accepted_names, const char* kind) {
  const std::vector<std::string> names = absl::StrSplit(accepted_names, ' ', absl::SkipEmpty());
  for (const auto& item : object.items()) {
    if (std::ranges::count(names, item.key()) > 0) continue;
    return absl::InvalidArgumentError(fmt::format("unknown {} \"{}\"; this request takes {}", kind,
                                                  item.key(),
                                                  names.empty() ? "none" : absl::StrJoin(names, ", ")));
  }
  return absl::OkStatus();
}

json ParseQuery(const std::string& text) {
  json query = json::object();
  for (const auto parameter : absl::StrSplit(text, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    if (!query.emplace(parts.first, service::DecodePercentEscapes(parts.second)).second)
      throw std::invalid_argument(fmt::format("query parameter \"{}\" is repeated", parts.first));
  }
  return query;
}

json ParseBody(const std::string& text) {
  std::set<std::string> keys;
  json body = json::parse(text.empty() ? "{}" : text, [&](int depth, json::parse_event_t event, json& value) {
    if (depth > kMaxJsonDepth) throw std::invalid_argument("the body is nested too deeply");
    if (event == json::parse_event_t::key && depth == 1 && !keys.insert(value.get<std::string>()).second)
      throw std::invalid_argument(fmt::format("field {} is repeated", value.dump()));
    return true;
  });
  if (body.is_null()) return json::object();
  if (!body.is_object()) throw std::invalid_argument("the body must be a JSON object");
  return body;
}

bool GetBooleanParameter(const json& query, const char* name) {
  const std::string text = absl::AsciiStrToLower(query.value(name, "false"));
  if (text != "true" && text != "false")
    throw std::invalid_argument(fmt::format("{} must be true or false", name));
  return text == "true";
}

absl::Status MakeUnknownNodeError(const std::string& name) {
  return absl::NotFoundError(fmt::format("node \"{}\" does not exist", name));
}

}  // namespace

service::HttpResponse Api::HandleRequest(const service::HttpRequest& request) {
  Result result;
  try {
    result = Dispatch(request);
  } catch (const json::exception& error) {
    result = absl::InvalidArgumentError(error.what());
  } catch (const std::invalid_argument& error) {
    result = absl::InvalidArgumentError(error.what());
  }
  // With a key, a request whose outcome is unknown can be repeated.
  if (absl::IsUnknown(result.status()) && !request.idempotency_key.empty())
    result = absl::UnavailableError(GetStatusMessage(result.status()));
  const json body = result.ok() ? *result : json{{"error", GetStatusMessage(result.status())}};
  return {result.ok() ? 200 : GetHttpStatus(result.status()),
          body.dump(-1, ' ', false, json::error_handler_t::replace) + "\n"};
}

Api::Result Api::Dispatch(const service::HttpRequest& request) {
  struct Route {
    const char* method;
    const char* pattern;
    Result (Api::*handle)(const Call&);
    bool has_reply = false;  // The handler of a change runs for a repeated request too, to build its reply.
    // The names that the handler reads, separated by spaces. Any other is refused.
    std::string body_fields;
    std::string query_parameters;
  };
  static const Route kRoutes[] = {
      {"GET", "/v1/leader", &Api::ConfirmLeader},
      {"GET", "/v1/nodes", &Api::ListNodes},
      {"POST", "/v1/nodes", &Api::AddStorageNode, false, "name zone address"},
      {"PATCH", "/v1/nodes/*", &Api::DrainNode, false, "is_draining"},
      {"DELETE", "/v1/nodes/*", &Api::RemoveNode},
      {"GET", "/v1/nodes/*/erasure", &Api::CheckErasure},
      {"GET", "/v1/databases", &Api::ListDatabases, false, "", "status"},
      {"POST", "/v1/databases", &Api::CreateDatabase, true, AddSettingFields("name isolation")},
      {"GET", "/v1/databases/*", &Api::GetDatabase},
      {"PATCH", "/v1/databases/*", &Api::ResizeDatabase, true, AddSettingFields("")},
      {"DELETE", "/v1/databases/*", &Api::DropDatabase, true, "", "purge accept_data_loss"},
      {"POST", "/v1/databases/*/undrop", &Api::UndropDatabase, true},
      {"POST", "/v1/databases/*/move", &Api::MoveDatabase, false, "host"},
      {"POST", "/v1/databases/*/rename", &Api::RenameDatabase, false, "name"},
      {"POST", "/v1/databases/*/clone", &Api::CloneDatabase, true, AddSettingFields("name")},
      {"POST", "/v1/databases/*/restore", &Api::RestoreDatabase, true,
       AddSettingFields("name time in_place")},
      {"GET", "/v1/databases/*/archive", &Api::GetArchive},
      {"GET", "/v1/creations/*", &Api::GetCreation},
      {"POST", "/v1/databases/*/upgrade", &Api::UpgradeCompute},
      {"GET", "/v1/databases/*/log", &Api::GetLog, false, "", "lines"},
      {"POST", "/v1/databases/*/recover", &Api::RecoverDatabase, false, "max_rollback_nodes"},
      {"POST", "/v1/databases/*/rebuild", &Api::RebuildDatabase},
      {"GET", "/v1/databases/*/usage", &Api::GetHourlyUsage, false, "", "start_time end_time"},
      {"GET", "/v1/usage", &Api::GetTotalUsage, false, "", "start_time end_time"},
      {"POST", "/v1/databases/*/password", &Api::RotatePassword, true},
      {"GET", "/v1/databases/*/comparison", &Api::CompareCopies},
      {"GET", "/v1/databases/*/history", &Api::GetHistory},
      {"GET", "/v1/databases/*/schedules", &Api::ListSchedules},
      {"POST", "/v1/databases/*/schedules", &Api::AddSchedule, true, "start_time end_time units prewarm_sql"},
      {"DELETE", "/v1/databases/*/schedules/*", &Api::RemoveSchedule},
  };
  if (!AreSecretsEqual(request.bearer_token, token_)) {
    return absl::UnauthenticatedError("the bearer token is missing or wrong");
  }
  auditor_.WaitForInventory();
  if (!store_.IsLeader()) return store_.GetElection().GetStandbyReason();
  const std::pair<std::string, std::string> target = absl::StrSplit(request.target, absl::MaxSplits('?', 1));
  Call call;
  call.query = ParseQuery(target.second);
  call.body = ParseBody(request.body);
  for (const Route& route : kRoutes) {
    if (request.method != route.method || !MatchPath(route.pattern, target.first, call.arguments)) continue;
    TUSKER_RETURN_IF_ERROR(CheckKeys(call.body, route.body_fields, "field"));
    TUSKER_RETURN_IF_ERROR(CheckKeys(call.query, route.query_parameters, "query parameter"));
    // A move names the state that it is to reach, so repeating it changes nothing.
    if (request.method == "GET" || route.handle == &Api::MoveDatabase) return (this->*route.handle)(call);
    // A repeated request waits for an earlier attempt that is still running.
    std::optional<KeyedMutex::Lock> lock;
    if (!request.idempotency_key.empty()) lock.emplace(request_mutex_, request.idempotency_key);
    TUSKER_RETURN_IF_ERROR(LoadReceipt(request, call));
    if (call.is_applied && !route.has_reply) return json::object();
    return (this->*route.handle)(call);
  }
  return absl::NotFoundError(fmt::format("the API has no {} {}", request.method, target.first));
}

// Only the leader writes, so a receipt that is absent now cannot appear through an attempt on an earlier one.
absl::Status Api::LoadReceipt(const service::HttpRequest& request, Call& call) {
  call.receipt.salt = random_.GenerateBytes(kSecretBytes);
  if (!request.idempotency_key.empty() && !IsMutationEnabled("ignore_idempotency_key")) {
    call.receipt.key_hash = EncodeHex(ComputeSha256(request.idempotency_key));
    call.receipt.request_hash =
        ComputeSha256(fmt::format("{} {} {}", request.method, request.target, request.body));
    const int64_t term = store_.GetTerm();
    TUSKER_ASSIGN_OR_RETURN(const std::optional<Receipt> stored, store_.FindReceipt(call.receipt.key_hash));
    // A deposed leader would answer from records that lack its successor's changes.
    TUSKER_RETURN_IF_ERROR(store_.GetElection().ConfirmLeadership());
    if (term != store_.GetTerm()) return MakeNotLeaderError();
    if (stored && stored->request_hash != call.receipt.request_hash)
      return absl::InvalidArgumentError("the Idempotency-Key was used for another request");
    if (stored) CountRarePath("controller.request_repeated");
    call.is_applied = stored.has_value();
    call.receipt = stored.value_or(call.receipt);
  }
  call.password =
      EncodeHex(ComputeHmacSha256(cluster_key_, "password" + call.receipt.salt + request.idempotency_key)
                    .substr(0, kSecretBytes));
  return absl::OkStatus();
}

Api::Result Api::ConfirmLeader(const Call& /*call*/) {
  return MakeEmptyReply(store_.IsLeader() ? absl::OkStatus() : MakeNotLeaderError());
}

Api::Result Api::ListNodes(const Call& /*call*/) {
  constexpr const char* kRoleNames[] = {"storage", "agent", "gateway", "controller"};
  std::map<std::string, int> database_counts;
  for (const auto& [id, record] : store_.GetDatabases()) {
    for (const std::string& name : record.ListUsedNodeNames()) ++database_counts[name];
    // A drain is not over while the move may yet be called off.
    const NodeRecord* const source = store_.FindNode(record.move_source_host);
    if (source != nullptr && source->is_draining && nodes_.IsUp(source->name) &&
        fleet_.IsMoveUnsettled(record))
      ++database_counts[source->name];
  }
  json nodes = json::array();
  for (const auto& [name, node] : store_.GetNodes()) {
    json& entry = nodes.emplace_back(json{{"name", name},
                                          {"role", kRoleNames[static_cast<int>(node.role)]},
                                          {"zone", node.zone},
                                          {"address", node.address},
                                          {"state", nodes_.IsUp(name) ? "up" : "down"},
                                          {"is_draining", node.is_draining}});
    if (node.role != NodeRole::kGateway) entry["database_count"] = database_counts[name];
    if (node.role == NodeRole::kAgent) {
      const control::Heartbeat& heartbeat = nodes_.GetLastHeartbeat(name);
      entry.update({{"budget_units", node.budget_units},
                    {"faulty_database_count", heartbeat.faults.size()},
                    {"has_unreported_usage", nodes_.IsUp(name) && heartbeat.has_unreported_usage}});
      if (nodes_.IsUnreachable(name)) entry["state"] = "unreachable";
    }
    if (const storage::NodeStatus* status = nodes_.FindStorageStatus(name);
        status != nullptr && nodes_.IsUp(name)) {
      entry.update({{"trusted_volume_count", status->trusted_volume_count},
                    {"stored_bytes", status->stored_bytes},
                    {"journal_bytes", status->journal_bytes},
                    {"is_disk_full", status->is_disk_full}});
    }
  }
  constexpr const char* kEtcdStateNames[] = {"up", "down", "diverged"};
  json etcd_members = json::array();
  for (const EtcdMembers::Member& member : etcd_members_.GetAll())
    etcd_members.push_back(
        {{"url", member.client.GetUrl()}, {"state", kEtcdStateNames[static_cast<int>(member.state)]}});
  json reply = {{"nodes", nodes}, {"etcd_members", etcd_members}};
  reply.update(archives_.DescribeLocation());
  return reply;
}

Api::Result Api::AddStorageNode(const Call& call) {
  const auto get_text = [&](const char* field) {
    return std::string(absl::StripAsciiWhitespace(call.body.at(field).get<std::string>()));
  };
  NodeRecord node{get_text("name"), NodeRole::kStorage, get_text("zone"), get_text("address")};
  // Another spelling of a zone would count as another zone, and get two more copies of a volume.
  for (const auto& [name, other] : store_.GetNodes()) {
    if (other.role != NodeRole::kStorage || GetZoneKey(other.zone) != GetZoneKey(node.zone)) continue;
    node.zone = other.zone;
    if (name == node.name) break;
  }
  if (node.name.empty() || node.zone.empty() || node.address.find(':') == std::string::npos) {
    return absl::InvalidArgumentError(
        "a storage node needs a name, a zone, and an address of the form host:port");
  }
  if (const NodeRecord* existing = store_.FindNode(node.name)) {
    if (existing->role != node.role || existing->zone != node.zone || existing->address != node.address) {
      return absl::AlreadyExistsError(
          fmt::format("node \"{}\" exists with another role, zone or address", node.name));
    }
  } else {
    TUSKER_RETURN_IF_ERROR(store_.PutNode(node));
  }
  nodes_.PollStorageNode(node.name);
  return json{{"state", nodes_.IsUp(node.name) ? "up" : "down"}};
}

Api::Result Api::DrainNode(const Call& call) {
  const NodeRecord* const stored = store_.FindNode(call.arguments[0]);
  if (stored == nullptr) return MakeUnknownNodeError(call.arguments[0]);
  if (stored->role == NodeRole::kGateway) return absl::InvalidArgumentError("SIGUSR1 drains a gateway");
  if (call.body.at("is_draining") && stored->role == NodeRole::kStorage) {
    const std::vector<Candidate> candidates = fleet_.GetStorageLoads().ListCandidates();
    const size_t other_count =
        std::count_if(candidates.begin(), candidates.end(), [&](const Candidate& other) {
          return GetZoneKey(other.node.zone) == GetZoneKey(stored->zone) && other.node.name != stored->name &&
                 !other.node.is_draining;
        });
    if (other_count < kCopiesPerZone) {
      return absl::FailedPreconditionError(
          fmt::format("zone {} needs {} other storage nodes and has {}; add one first", stored->zone,
                      kCopiesPerZone, other_count));
    }
  }
  NodeRecord node = *stored;
  node.is_draining = call.body.at("is_draining");
  return MakeEmptyReply(store_.PutNode(node, call.receipt));
}

Api::Result Api::RemoveNode(const Call& call) {
  const std::string& name = call.arguments[0];
  if (store_.FindNode(name) == nullptr) return MakeUnknownNodeError(name);
  return MakeEmptyReply(nodes_.RemoveNode(name, call.receipt));
}

Api::Result Api::CheckErasure(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const std::string waiting_for,
                          FindErasureObstacle(store_, nodes_, call.arguments[0]));
  return waiting_for.empty() ? json::object() : json{{"waiting_for", waiting_for}};
}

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
  const control::ComputeDescription compute = fleet_.DescribeCompute(record, false);
  description["pid"] = compute.pid != 0 ? json(compute.pid) : json();
  description["is_outdated"] = compute.is_outdated;
  description["replicas"] = DescribeReplicas(nodes_, record);
  if (record.is_rebuilding) {
    description.update(
        {{"state", "starting"}, {"waiting_for", "its volume is being rebuilt from three copies"}});
  } else if (record.is_assignment_withheld) {
    const absl::Status status = CheckDroppedWritersHaveEnded(store_, nodes_, assignment.database_name);
    description.update({{"state", "starting"},
                        {"waiting_for", status.ok() ? compute.waiting_for : GetStatusMessage(status)}});
  } else if (compute.waiting_for.empty()) {
    description.update(DescribeStatus(compute.status));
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
    if (record.state != DatabaseState::kPurging &&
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

Api::Result Api::MakeUrlReply(const std::string& name, const std::string& password) const {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(name));
  return json{{"url", FormatUrl(record.assignment, password)}};
}

std::string Api::FormatUrl(const control::Assignment& assignment, const std::string& password) const {
  const std::string url = fmt::format("postgresql://{}:{}@{}/{}", assignment.owner_name, password,
                                      url_options_.address, assignment.database_name);
  return url_options_.ssl_mode.empty() ? service::RequireTlsOffLoopback(url)
                                       : url + "?sslmode=" + url_options_.ssl_mode;
}

Api::Result Api::CreateDatabase(const Call& call) {
  const std::string name = call.body.at("name");
  DatabaseSettings settings = ParseSettings(call.body);
  if (call.body.contains("isolation")) settings.isolation = call.body.at("isolation").get<std::string>();
  if (!call.is_applied)
    TUSKER_RETURN_IF_ERROR(fleet_.CreateDatabase(name, settings, call.password, call.receipt));
  return MakeUrlReply(name, call.password);
}

Api::Result Api::GetDatabase(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  json description = DescribeDatabase(record, true);
  description["copies"] = DescribeCopies(nodes_, record.assignment);
  return description;
}

Api::Result Api::ResizeDatabase(const Call& call) {
  if (!call.is_applied)
    TUSKER_RETURN_IF_ERROR(fleet_.ChangeSettings(call.arguments[0], ParseSettings(call.body), call.receipt));
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  return DescribeDatabase(record, false);
}

Api::Result Api::DropDatabase(const Call& call) {
  if (call.is_applied) return MakeIdReply(call.receipt.database_id);
  const DatabaseReference reference = DatabaseReference::Parse(call.arguments[0]);
  const bool purges = GetBooleanParameter(call.query, "purge");
  if (GetBooleanParameter(call.query, "accept_data_loss")) {
    if (!purges) return absl::InvalidArgumentError("accept_data_loss needs purge=true");
    return MakeIdReply(fleet_.ForcePurge(reference, call.receipt));
  }
  const auto id = fleet_.DropDatabase(reference, purges, call.receipt);
  TUSKER_ASSIGN_OR_RETURN(json reply, MakeIdReply(id));
  if (!fleet_.WaitUntilFenced(*id)) reply["waiting_for"] = kUnfencedWarning;
  return reply;
}

Api::Result Api::UndropDatabase(const Call& call) {
  if (call.is_applied) return MakeIdReply(call.receipt.database_id);
  return MakeIdReply(fleet_.UndropDatabase(DatabaseReference::Parse(call.arguments[0]), call.receipt));
}

Api::Result Api::MoveDatabase(const Call& call) {
  return ReplyWhenServing(call.arguments[0], mover_.MoveDatabase(call.arguments[0], call.body.at("host")));
}

Api::Result Api::UpgradeCompute(const Call& call) {
  return ReplyWhenServing(call.arguments[0], mover_.UpgradeCompute(call.arguments[0]));
}

Api::Result Api::ReplyWhenServing(const std::string& name, const absl::Status& handover_status) {
  if (!handover_status.ok()) return MakeHandoverReply(handover_status);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(name));
  return MakeHandoverReply(mover_.WaitUntilServing(name, record.host));
}

Api::Result Api::RenameDatabase(const Call& call) {
  const absl::Status status = mover_.RenameDatabase(call.arguments[0], call.body.at("name"), call.receipt);
  // An earlier attempt may have been undecided until this one waited for the name's lock.
  if (absl::IsNotFound(status) && !call.receipt.key_hash.empty()) {
    TUSKER_ASSIGN_OR_RETURN(const std::optional<Receipt> receipt, store_.FindReceipt(call.receipt.key_hash));
    if (receipt) return json::object();
  }
  return MakeHandoverReply(status);
}

Api::Result Api::StartSeeding(const Call& call, absl::FunctionRef<absl::StatusOr<SeedPlan>()> make_plan) {
  const bool is_in_place = call.body.value("in_place", false);
  if (is_in_place) TUSKER_RETURN_IF_ERROR(CheckKeys(call.body, "time in_place", "field"));
  // Like the password, the id is the same for every attempt.
  Fleet::Creation creation{Load<uint64_t>(ComputeSha256(call.receipt.salt).data()) | 1,
                           is_in_place ? call.arguments[0] : call.body.at("name").get<std::string>(),
                           ParseSettings(call.body), call.password};
  Receipt receipt = call.receipt;
  if (!call.is_applied) {
    if (is_in_place) {
      // With NAME.ID, the source is an earlier database of the name.
      creation.name = DatabaseReference::Parse(creation.name).name;
      const DatabaseRecord* const replaced = store_.FindLiveDatabase(creation.name);
      if (replaced == nullptr) {
        return absl::NotFoundError(fmt::format(
            "no database \"{0}\" serves, so none can be replaced; restore it with --to {0}", creation.name));
      }
      creation.replaced_id = replaced->assignment.database_id;
    }
    TUSKER_ASSIGN_OR_RETURN(const SeedPlan plan, make_plan());
    if (std::optional<int>& retention_seconds = creation.settings.archive_retention_seconds;
        !retention_seconds)
      retention_seconds = archives_.FindRetentionSeconds(plan.settings.database_id);
    receipt.restored_moment = plan.moment;
    TUSKER_RETURN_IF_ERROR(seeder_.StartSeeding(creation, plan, receipt));
  }
  TUSKER_RETURN_IF_ERROR(seeder_.GetProgress(creation.id).status());
  const DatabaseRecord* const record = store_.FindDatabase(creation.id);
  if (record == nullptr) return absl::FailedPreconditionError("the new database was dropped");
  json reply = {{"id", fmt::format("{:016x}", creation.id)}};
  if (!is_in_place) reply["url"] = FormatUrl(record->assignment, call.password);
  if (const std::optional<RestoredMoment>& moment = receipt.restored_moment) {
    reply["restored_time"] = archive::FormatTime(moment->time_us);
    reply["lacks_later_commits"] = moment->lacks_later_commits;
  }
  return reply;
}

Api::Result Api::CloneDatabase(const Call& call) {
  return StartSeeding(call, [&]() -> absl::StatusOr<SeedPlan> {
    TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord source, fleet_.GetReadyDatabase(call.arguments[0]));
    return PlanClone(nodes_, source);
  });
}

Api::Result Api::RestoreDatabase(const Call& call) {
  const int64_t time_us =
      call.body.at("time") == "latest" ? archive::kLatestTimeUs : ParseTimeUs(call.body, "time");
  return StartSeeding(call, [&] { return archives_.PlanRestore(call.arguments[0], time_us); });
}

Api::Result Api::GetArchive(const Call& call) { return archives_.DescribeArchive(call.arguments[0]); }

Api::Result Api::GetCreation(const Call& call) {
  constexpr const char* kStageNames[] = {"copying pages", "applying log", "complete"};
  control::DatabaseId id = 0;
  if (!absl::SimpleHexAtoi(call.arguments[0], &id))
    return absl::InvalidArgumentError("a database's id has 16 hexadecimal digits");
  TUSKER_ASSIGN_OR_RETURN(const Seeder::Progress progress, seeder_.GetProgress(id));
  json reply = {
      {"stage", progress.is_archiving ? "archiving" : kStageNames[static_cast<int>(progress.stage)]},
      {"done_bytes", progress.done_bytes},
      {"total_bytes", progress.total_bytes}};
  if (const DatabaseRecord* const record = store_.FindDatabase(id);
      record != nullptr && record->replaced_id != 0) {
    reply["replaced_id"] = fmt::format("{:016x}", record->replaced_id);
    if (const DatabaseRecord* const replaced = store_.FindDatabase(record->replaced_id);
        replaced != nullptr && replaced->needs_fencing && !nodes_.IsUp(replaced->host))
      reply["waiting_for"] = kUnfencedWarning;
  }
  return reply;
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

Api::Result Api::RecoverDatabase(const Call& call) {
  return MakeEmptyReply(fleet_.StartRecovery(
      call.arguments[0], GetOptionalInteger(call.body, "max_rollback_nodes").value_or(-1), call.receipt));
}

Api::Result Api::RebuildDatabase(const Call& call) {
  return MakeEmptyReply(membership_.StartRebuild(call.arguments[0], call.receipt));
}

Api::Result Api::RotatePassword(const Call& call) {
  if (!call.is_applied)
    TUSKER_RETURN_IF_ERROR(fleet_.SetPassword(call.arguments[0], call.password, call.receipt));
  TUSKER_ASSIGN_OR_RETURN(json reply, MakeUrlReply(call.arguments[0], call.password));
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  if (!fleet_.IsPasswordDelivered(record))
    reply["waiting_for"] =
        fmt::format("host {} has not heard of the change, so the old password may still work", record.host);
  return reply;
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
  return json{{"usage", hours}};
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
    uint64_t stored_byte_hours = 0;
    for (const auto& [hour, stored_bytes] : total.stored_bytes_by_hour) stored_byte_hours += stored_bytes;
    databases.emplace_back(DescribeUsage(total.usage))["stored_byte_hours"] = stored_byte_hours;
  }
  std::stable_sort(databases.begin(), databases.end(),
                   [](const json& left, const json& right) { return left.at("name") < right.at("name"); });
  return json{{"usage", databases}};
}

Api::Result Api::ListSchedules(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  const bool has_prewarm =
      std::ranges::any_of(record.assignment.schedules,
                          [](const control::Schedule& schedule) { return !schedule.prewarm_sql.empty(); });
  const auto compute = has_prewarm ? fleet_.DescribeCompute(record, false) : control::ComputeDescription();
  json schedules = json::array();
  for (const control::Schedule& schedule : record.assignment.schedules) {
    if (schedule.end_time_us <= io::GetSystemClock().GetWallTimeUs()) continue;
    schedules.emplace_back(DescribeSchedule(schedule)).update(DescribePrewarm(schedule, compute));
  }
  return json{{"schedules", schedules}};
}

Api::Result Api::AddSchedule(const Call& call) {
  control::Schedule schedule{.id = call.receipt.schedule_id,
                             .start_time_us = ParseTimeUs(call.body, "start_time"),
                             .end_time_us = ParseTimeUs(call.body, "end_time"),
                             .units = GetOptionalInteger(call.body, "units").value_or(0),
                             .prewarm_sql = call.body.value("prewarm_sql", "")};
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
