// A parsed request, and the functions that the API's handlers share. Parsers throw std::invalid_argument.
#pragma once

#include <nlohmann/json.hpp>

#include "controller/api.h"

namespace tusker::controller {

struct Api::Call {
  // The database of the path, and then the new name in the body.
  std::vector<std::string> ListDatabaseNames() const;

  TokenRecord token;
  std::string route;  // Its method and pattern: "GET /v1/databases/*".
  std::optional<AuditEntry> audit_entry;
  std::string audit_key;
  std::vector<std::string> arguments;  // The path's segments that match "*".
  nlohmann::json query;                // An object of strings.
  nlohmann::json body;
  std::string request_key;  // Equal for the repetitions of a request with an Idempotency-Key, or empty.
  std::function<bool()> is_client_connected;
  Receipt receipt;
  bool is_applied = false;  // An earlier attempt has made the change, and stored `receipt`.
  std::string password;     // For a request that needs a new one. It is the same for every attempt.
};

inline constexpr char kUnfencedWarning[] =
    "its agent is down and its storage nodes have not fenced it yet, so its compute may still serve";

std::optional<int> GetOptionalInteger(const nlohmann::json& object, const char* name);
int64_t ParseTimeUs(const nlohmann::json& object, const char* name);
bool GetBooleanParameter(const nlohmann::json& query, const char* name);
size_t GetCountParameter(const nlohmann::json& query, const char* name, size_t default_count,
                         size_t max_count);
// Appends the fields that ParseSettings reads.
std::string AddSettingFields(const std::string& fields);
DatabaseSettings ParseSettings(const nlohmann::json& body);
// `accepted_names` is separated by spaces.
absl::Status CheckKeys(const nlohmann::json& object, const std::string& accepted_names, const char* kind);
absl::StatusOr<nlohmann::json> MakeEmptyReply(const absl::Status& status);

}  // namespace tusker::controller
