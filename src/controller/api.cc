#include "controller/api.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "common/crypto.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/api_call.h"

namespace tusker::controller {

using nlohmann::json;

namespace {

constexpr int kMaxJsonDepth = 16;
constexpr size_t kSecretBytes = 16;

int GetHttpStatus(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kInvalidArgument:
      return 400;
    case absl::StatusCode::kUnauthenticated:
      return 401;
    case absl::StatusCode::kPermissionDenied:
      return 403;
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

}  // namespace

service::HttpResponse Api::HandleRequest(const service::HttpRequest& request) {
  Call call;
  Result result;
  try {
    result = Dispatch(request, call);
  } catch (const json::exception& error) {
    result = absl::InvalidArgumentError(error.what());
  } catch (const std::invalid_argument& error) {
    result = absl::InvalidArgumentError(error.what());
  }
  if (absl::IsNotFound(result.status()) && call.route.find(" /v1/databases/*") != std::string::npos) {
    const std::string name = call.arguments[0].substr(0, call.arguments[0].find('.'));
    if (const absl::Status status = auditor_.CheckNoRecordIsMissing(name);
        !status.ok() && store_.FindLiveDatabase(name) == nullptr)
      result = status;
  }
  // With a key, a request whose outcome is unknown can be repeated.
  if (absl::IsUnknown(result.status()) && !request.idempotency_key.empty())
    result = absl::UnavailableError(GetStatusMessage(result.status()));
  json body = result.ok() ? *result : json{{"error", GetStatusMessage(result.status())}};
  if (IsProgressError(result.status())) body["is_in_progress"] = true;
  const int http_status = result.ok() ? 200 : GetHttpStatus(result.status());
  FinishAudit(call, http_status);
  return {http_status, body.dump(-1, ' ', false, json::error_handler_t::replace) + "\n"};
}

Api::Result Api::Dispatch(const service::HttpRequest& request, Call& call) {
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
      {"GET", "/v1/receipts/*", &Api::CheckReceipt},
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
      {"POST", "/v1/databases/*/clone", &Api::CloneDatabase, true, AddSettingFields("name full_copy")},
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
      {"GET", "/v1/databases/*/sessions", &Api::ListSessions, false, "", "limit"},
      {"POST", "/v1/databases/*/sessions/*/cancel", &Api::SignalSession},
      {"POST", "/v1/databases/*/sessions/*/terminate", &Api::SignalSession},
      {"POST", "/v1/databases/*/restart", &Api::RestartDatabase},
      {"GET", "/v1/tokens", &Api::ListTokens},
      {"POST", "/v1/tokens", &Api::CreateToken, true, "name scope database"},
      {"DELETE", "/v1/tokens/*", &Api::RevokeToken, true},
      {"GET", "/v1/audit", &Api::ListAuditEntries, false, "", "database limit"},
  };
  if (AreSecretsEqual(request.bearer_token, token_)) {
    call.token = {kRootTokenName, TokenScope::kAdmin};
  } else {
    TUSKER_RETURN_IF_ERROR(tokens_.AuthenticateToken(request.bearer_token).status());
    // That revokes the tokens again which a restore of etcd has brought back.
    if (!store_.IsLeader()) return store_.GetElection().GetStandbyReason();
    auditor_.WaitForInventory();  // It registers the storage nodes that a snapshot lacks.
    TUSKER_RETURN_IF_ERROR(rollbacks_.WaitForFirstComparison());
    TUSKER_ASSIGN_OR_RETURN(call.token, tokens_.AuthenticateToken(request.bearer_token));
    TUSKER_RETURN_IF_ERROR(rollbacks_.CheckTokenIsConfirmed(call.token));
  }
  auditor_.WaitForInventory();
  if (!store_.IsLeader()) return store_.GetElection().GetStandbyReason();
  TUSKER_RETURN_IF_ERROR(store_.GetElection().ConfirmLeadershipIfStale());
  const std::pair<std::string, std::string> target = absl::StrSplit(request.target, absl::MaxSplits('?', 1));
  call.query = ParseQuery(target.second);
  call.body = ParseBody(request.body);
  call.is_client_connected = request.is_client_connected;
  if (!request.idempotency_key.empty()) {
    call.request_key = ComputeSha256(fmt::format("{}\n{}\n{}\n{}", request.bearer_token,
                                                 request.idempotency_key, request.target, request.body));
  }
  for (const Route& route : kRoutes) {
    if (request.method != route.method || !MatchPath(route.pattern, target.first, call.arguments)) continue;
    TUSKER_RETURN_IF_ERROR(CheckKeys(call.body, route.body_fields, "field"));
    TUSKER_RETURN_IF_ERROR(CheckKeys(call.query, route.query_parameters, "query parameter"));
    call.route = fmt::format("{} {}", route.method, route.pattern);
    if (absl::Status status = AuthorizeCall(call); !status.ok()) {
      // Not in the audit log, from which a token that may change nothing could then displace every entry.
      LogWarning("refused {}: {}", call.route, GetStatusMessage(status));
      return status;
    }
    if (const std::vector<std::string> names = call.ListDatabaseNames();
        request.method == "POST" && !names.empty())
      TUSKER_RETURN_IF_ERROR(auditor_.CheckNameIsNotAwaited(names.back()));
    if (request.method != "GET") TUSKER_RETURN_IF_ERROR(BeginAudit(request, call));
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

Api::Result Api::CheckReceipt(const Call& call) {
  TUSKER_ASSIGN_OR_RETURN(const std::optional<Receipt> receipt, store_.FindReceipt(call.arguments[0]));
  return json{{"is_applied", receipt.has_value()}};
}

}  // namespace tusker::controller
