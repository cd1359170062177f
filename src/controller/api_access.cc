// What each token may request, the audit of changes, and the routes of both.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <set>
#include <span>

#include "archive/restore_point.h"
#include "common/crypto.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/api_call.h"

namespace tusker::controller {

using archive::FormatTime;
using nlohmann::json;

namespace {

constexpr size_t kMaxAuditedTextBytes = 160;

// A route that is not named here needs kRead to GET, and otherwise kAdmin.
TokenScope GetRequiredScope(const std::string& route, const json& body) {
  static const std::set<std::string> kAdminReads = {
      "GET /v1/tokens", "GET /v1/audit", "GET /v1/databases/*/log", "GET /v1/databases/*/comparison"};
  static const std::set<std::string> kScheduleChanges = {"POST /v1/databases/*/schedules",
                                                         "DELETE /v1/databases/*/schedules/*"};
  // Not the quota, which can refuse writes, or the retention, which can delete backups.
  static const std::set<std::string> kSizeFields = {"min_units",   "max_units",    "hold_seconds",
                                                    "cpu_percent", "min_replicas", "max_replicas"};
  if (route.starts_with("GET ")) return kAdminReads.contains(route) ? TokenScope::kAdmin : TokenScope::kRead;
  if (kScheduleChanges.contains(route)) return TokenScope::kResize;
  if (route != "PATCH /v1/databases/*") return TokenScope::kAdmin;
  for (const auto& item : body.items()) {
    if (!kSizeFields.contains(item.key())) return TokenScope::kAdmin;
  }
  return TokenScope::kResize;
}

// Text is kept only for fields that are known to hold no secret.
std::string FormatAuditedParameters(const json& query, const json& body) {
  static const std::set<std::string> kTextFields = {
      "name",       "host",     "zone",  "address",  "isolation", "time",
      "start_time", "end_time", "scope", "database", "purge",     "accept_data_loss"};
  json parameters = query;
  parameters.update(body);
  for (const auto& item : parameters.items()) {
    json& value = item.value();
    if (value.is_number() || value.is_boolean()) continue;
    value = value.is_string() && kTextFields.contains(item.key())
                ? value.get<std::string>().substr(0, kMaxAuditedTextBytes)
                : "<omitted>";
  }
  return parameters.dump(-1, ' ', false, json::error_handler_t::replace);
}

json MakeTextOrNull(const std::string& text) { return text.empty() ? json() : json(text); }

}  // namespace

std::vector<std::string> Api::Call::ListDatabaseNames() const {
  std::vector<std::string> names;
  if (route.find(" /v1/databases") == std::string::npos) return names;
  if (!arguments.empty()) names.push_back(DatabaseReference::Parse(arguments[0]).name);
  if (body.contains("name")) names.push_back(body.at("name"));
  return names;
}

absl::Status Api::AuthorizeCall(const Call& call) {
  // The handlers of the last three leave out the databases that the token does not cover.
  static const std::set<std::string> kSharedRoutes = {"GET /v1/leader", "GET /v1/receipts/*",
                                                      "GET /v1/nodes",  "GET /v1/databases",
                                                      "GET /v1/usage",  "GET /v1/creations/*"};
  const TokenRecord& token = call.token;
  if (const TokenScope scope = GetRequiredScope(call.route, call.body); token.scope < scope) {
    return absl::PermissionDeniedError(fmt::format(
        "token \"{}\" has scope {}, and this request needs {}", token.name,
        kTokenScopeNames[static_cast<size_t>(token.scope)], kTokenScopeNames[static_cast<size_t>(scope)]));
  }
  if (token.database_pattern.empty() || kSharedRoutes.contains(call.route)) return absl::OkStatus();
  const std::vector<std::string> names = call.ListDatabaseNames();
  if (names.empty()) return token.MakeCoverageError();
  // A lookup in etcd's records returns only a database that has the name. One in the archive can return
  // another, and so takes the token itself.
  for (const std::string& name : names) TUSKER_RETURN_IF_ERROR(token.AuthorizeDatabase(name));
  return absl::OkStatus();
}

absl::Status Api::BeginAudit(const service::HttpRequest& request, Call& call) {
  std::vector<std::string> names = call.ListDatabaseNames();
  names.resize(2);
  std::string path = request.target.substr(0, std::min(request.target.find('?'), kMaxAuditedTextBytes));
  // A user may give a token in place of its name.
  if (call.route == "DELETE /v1/tokens/*" && call.arguments[0].find('.') != std::string::npos)
    path = "/v1/tokens/<omitted>";
  call.audit_entry = AuditEntry{io::EventLoop::GetCurrent()->GetClock().GetWallTimeUs(),
                                call.token.name,
                                request.method,
                                path,
                                names[0].substr(0, kMaxAuditedTextBytes),
                                names[1].substr(0, kMaxAuditedTextBytes),
                                FormatAuditedParameters(call.query, call.body)};
  const absl::StatusOr<std::string> key = audit_log_.BeginEntry(*call.audit_entry);
  call.audit_key = key.value_or("");
  // A full etcd must not keep an operator from ending a session. The controller's log still has the entry.
  if (key.ok() || absl::IsResourceExhausted(key.status())) return absl::OkStatus();
  if (absl::IsAborted(key.status())) return MakeNotLeaderError();
  return absl::UnavailableError("cannot write the audit log: " + GetStatusMessage(key.status()));
}

void Api::FinishAudit(Call& call, int http_status) {
  if (!call.audit_entry) return;
  AuditEntry& entry = *call.audit_entry;
  entry.http_status = http_status;
  LogInfo("audit: token={} method={} path={:?} parameters={} status={}", entry.token_name, entry.method,
          entry.path, entry.parameters, http_status);
  if (call.audit_key.empty() || !store_.IsLeader()) return;
  if (const absl::Status status = audit_log_.FinishEntry(call.audit_key, entry); !status.ok())
    LogWarning("cannot store the outcome in the audit log: {}", GetStatusMessage(status));
}

Api::Result Api::ListAuditEntries(const Call& call) {
  const size_t limit = GetCountParameter(call.query, "limit", 1000, INT32_MAX);
  const std::string database_name = call.query.value("database", "");
  TUSKER_ASSIGN_OR_RETURN(std::vector<AuditEntry> entries, audit_log_.ReadEntries());
  std::erase_if(entries, [&](const AuditEntry& entry) {
    return !database_name.empty() && entry.database_name != database_name &&
           entry.new_database_name != database_name;
  });
  json rows = json::array();
  for (const AuditEntry& entry : std::span(entries).last(std::min(limit, entries.size()))) {
    rows.push_back({{"time", FormatTime(entry.time_us)},
                    {"token", entry.token_name},
                    {"method", entry.method},
                    {"path", entry.path},
                    {"database", MakeTextOrNull(entry.database_name)},
                    {"parameters", json::parse(entry.parameters)},
                    {"status", entry.http_status == 0 ? json() : json(entry.http_status)}});
  }
  return json{{"entries", rows}, {"total_count", entries.size()}};
}

Api::Result Api::CreateToken(const Call& call) {
  const auto* const scope =
      std::ranges::find(kTokenScopeNames, absl::AsciiStrToLower(call.body.at("scope").get<std::string>()));
  if (scope == kTokenScopeNames.end())
    return absl::InvalidArgumentError("scope must be read, resize or admin");
  TokenRecord record{call.body.at("name"), static_cast<TokenScope>(scope - kTokenScopeNames.begin()),
                     call.body.value("database", ""),
                     io::EventLoop::GetCurrent()->GetClock().GetWallTimeUs()};
  if (call.body.contains("database") && record.database_pattern.empty())
    return absl::InvalidArgumentError("database is empty; omit it for a token that covers the whole cluster");
  TUSKER_ASSIGN_OR_RETURN(record.state_version_us, rollbacks_.GetVersionOfTerm());
  TUSKER_ASSIGN_OR_RETURN(const std::string token,
                          call.is_applied ? tokens_.GetCreatedToken(record.name, call.password)
                                          : tokens_.CreateToken(record, call.password, call.receipt));
  return json{{"token", token}};
}

Api::Result Api::ListTokens(const Call& /*call*/) {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<TokenRecord> records, tokens_.ListTokens());
  json tokens = json::array();
  for (const TokenRecord& record : records) {
    tokens.push_back({{"name", record.name},
                      {"scope", kTokenScopeNames[static_cast<size_t>(record.scope)]},
                      {"database", MakeTextOrNull(record.database_pattern)},
                      {"create_time", FormatTime(record.create_time_us)}});
  }
  return json{{"tokens", tokens}};
}

Api::Result Api::RevokeToken(const Call& call) {
  if (!call.is_applied) TUSKER_RETURN_IF_ERROR(tokens_.RevokeToken(call.arguments[0], call.receipt));
  const absl::Status status = rollbacks_.SaveTokens();
  if (status.ok()) return json::object();
  return absl::UnavailableError("the token is refused now, but a restore of etcd would bring it back: " +
                                GetStatusMessage(status));
}

}  // namespace tusker::controller
